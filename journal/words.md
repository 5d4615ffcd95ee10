# The field's words

The code had 58 words of its own, and several words with more than one meaning. [The table below](#old-spellings)
lists each old word beside its new one. One commit, `0da0d8e`, changed 769 files.

| option | why not, or why |
| --- | --- |
| Rename by hand, crate by crate | Every other branch would conflict for as long as it took. |
| Rename what is stored and sent too | It would break files, dashboards and scripts. A new hash tag would change every address. |
| **One script over the tokens, replayed on the newest commit** | Chosen. It was thrown away afterwards. |

A renamed field or variant that JSON or TOML can reach keeps its spelling with `#[serde(rename)]`. Rows that are encoded by
position need nothing.

## What was compared

Against the commit before, these were identical: the simulation's fingerprints for 12 seeds in each of four modes, the OpenAPI
document less its prose, the clients' vectors, and every command's flags and defaults. An earlier replay also matched on 20 seeds
in those modes, and on 5 at production's timing.

## What kept its old word

- The names of test functions, planted bugs, scenarios, fuzz targets and journal entries. Test *modules* have the new words.
- `card` and `deed`, where they name the ceremony's command and files.
- A variable called `plan`, `stage`, `turn`, `pace` or `standing`. Its type now says which kind it is.
- `sitting` as an adjective, and `crew`, which now means only the tests' operators.
- `round`, for MuSig2, the DKG, the engine and one batch for each lane. An operator's or a watcher's is now a *pass*.
- The Python checker in `scripts/checker`, which is independent of the code and reads the record's keys.

## Wrong guesses

- That a word could be replaced wherever it stood. *Seed*, *notice*, *roll* and *fare* also had their ordinary senses, sometimes in
  the same file, so the changed comments had to be read.
- That *fee reserve* was free for the petty coins. The operator already had a *reserve*, which is now the *emergency reserve*.

## Old spellings

The project once had more words of its own. They remain in this journal, in the names of tests
and planted bugs, and wherever a rename would have broken a file format, a hash or someone's script.

| old word | now | also survives in |
| --- | --- | --- |
| allotment | stake assignment | |
| bench, benched, stay | suspension, suspended | the metrics `ferry_members_benched` and `ferry_operator_benched`, and `benched` in JSON. The command `ferry bench` is a benchmark. |
| board | the script that roster announcements pay | |
| card | member keys | `ferry ceremony card` and `*.card.json` |
| charter | genesis spec, or the roster chain | `charter` in `deed.json` |
| crumb | small coin | |
| deed | funded genesis | `deed.json` |
| fare | migration fee | |
| gate | Take connector, or Escape connector | `gate` in JSON |
| gift | stake donation | |
| harbour; harbour batch, lane, payout | escape output; escape batch, lane, payout | the hash tag `"harbour"`, and `harbours` in JSON |
| heir | rotated-to key | the hash tag `"bridge/heir"`, and `heir` in JSON |
| leaver, leaving | exiting operator | `leaving` in JSON |
| lineage | roster chain | |
| logbook | signing log | the name of its file |
| petty coins | fee reserve | |
| plan | Sweep plan | the metrics `ferry_plans_signing`, `ferry_plans_ordered` and `ferry_plan_signing_seconds`, and the setting `signing_plans_max` |
| pledge | funding lock | the refusal `funding_pledged` |
| rest | cooldown | |
| roll | migration | `rolled` and `rolling` in JSON, and the scenarios `rolls-and-*` |
| seed, seed tree | stake output, stake tree | the hash tags `"seed"` and `"quay-seed"`, `--quay-seeds`, the setting `seed_stock_min`, the metrics `ferry_operator_seeds*`, `seeds`, `add_seeds` and `seed_size` in JSON, the cheats `imagine_seeds` and `stock_no_seeds`, and the scenario `seed-bursts`. A scenario's `seed` and the simulation's `--seeds` are random seeds. |
| sitting (the noun) | roster version | |
| signpost | roster announcement | the hash tag `"signpost"` |
| stand-in | substitute | |
| straggler | stuck lot | |
| tenure | operator status | `tenure` in JSON |
| ticket | Release connector | `ticket` and `ticket_spent` in JSON |
| ties | exit blockers | |

The journal also uses the old names of some crates and parts of the code:

| old name | now |
| --- | --- |
| `graph`, `ledger`, `node`, `rehearsal` | the crates `tx-graph`, `quay-state`, `node-runtime`, `testkit` |
| scrutiny, sight | the operator's fact checker, and its `Observation` |
| sentry, lookout | the vetoer, and its own view of Keelchain |
| desk, keeper | `SignerService`, `SigningStore` |
| carriage, courier | the sequencer's payout relay; in the client, the submitter |
| herald, audience, witness | handover gossip, forward targets, `FactSource` |
| chores | an operator's coin maintenance, or a sequencer's block duties |
| clerk, glimpse | `OperatorClient`, `BridgeSummary` |
| chronicle, depot, tidings, plot | the harness's recorder, host coordinator, host status and cheat plan |

## Words of the code alone

[The glossary](../docs/glossary.md) has the words that the manual needs. The code and this journal also use these.

| word | standard term | meaning |
| --- | --- | --- |
| briefing | | The approvals that an operator has checked, and passes to its vetoer. |
| bump reserve | | Larger UTXOs that an operator keeps for Bumps which the fee reserve can't pay for. |
| cooldown | backoff | A wait after a failure, before a coordinator gets another plan or a lot another migration. |
| decoy | spam | A claim or a deposit that is made only to crowd out a real one. |
| fingerprint | | A simulated run's last Keelchain block and the hash of its Quay blocks. |
| foothold | | The last checked Quay block that an operator has saved. After a restart it checks every fact from there. |
| funding lock | locked UTXO | Quay's record that an operator's UTXO funds an approved Payout. |
| landmark | checkpoint | A Quay block that brings a higher Keelchain block. An operator that asks for a vouch names its last one. One that starts afresh inherits the earlier ones from another. |
| original | — | The very folder that a sequencer last voted from, as against a new one or a copy. |
| stake stock | inventory | A claimant's stake outputs that no lot has yet. |
| stride | | How many Keelchain blocks Quay learns of in one of its own. |
| view | | A node's own copy of Keelchain's recent blocks. The consensus engine's metrics use the word in its BFT sense. |
| witness (at a restart) | | An operator or sequencer that a starting sequencer asks for the newest block that it holds. |
