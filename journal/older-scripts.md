# Spending the scripts from before taproot

## The problem

Quay paid five kinds of address, and Keelchain could spend two. An independent review withdrew 0.5 coin to a 2-of-3 P2WSH, and the spend was refused ([N361](bugs/N361-burnt-withdrawals.md)).

## Options

| option | verdict |
| --- | --- |
| Refuse P2WSH, P2SH and P2PKH on Quay | It makes a simulator's gap a rule of the bridge, and shuts out every multisig treasury. |
| `miniscript`'s interpreter, as for taproot leaves | The first plan. But `<n> CHECKLOCKTIMEVERIFY DROP`, as in BIP 65 and BIP 199, is not Miniscript. An address shows only a hash, so Quay would still have burned coins at the commonest timelock scripts. |
| Link `bitcoinkernel` | It takes minutes to build, allows all of Bitcoin's script, and would leave no second opinion. |
| **A stack machine of 26 opcodes**, with branches and pushes | About 200 lines, on the libraries' parsing, sighashes and signatures. P2WPKH now runs on it too, which deleted its own code. |

`ADD` is there because Miniscript's thresholds count with it. One operand must be 0 or 1, so it does no other arithmetic. The machine keeps the relay rules too (a signature is valid or empty, a branch takes 0 or 1,
one item is left). So where it misreads an odd signature or key, the script fails, and can't take another branch than Bitcoin would.

## Against the oracle

Seven spends in up to four wrappings make 23, and both engines accept each. Of 100,000 mutants, most of which are signed again and committed to:

| Keelchain | kernel | mutants |
| --- | --- | ---: |
| **accepts** | **refuses** | **0** |
| accepts | accepts | 22,709 |
| refuses | refuses | 73,321 |
| refuses | accepts | 3,970 |

The kernel applies only consensus rules, so the last row holds what Bitcoin wouldn't relay as well as the opcodes that we leave out. BIP 341's vector has a P2PKH input, which now verifies too.
Keelchain counts no signature operations for a block.

## Keys off the curve

That is the one loss that can be proved from an address. The check is a square root, so it is in `Settings::parts`, which quotes, wallets and execution share, and not in the cheaper check that the
backlog repeats. A taproot withdrawal is charged 32 units of its block's budget for it. That figure is an estimate of two checks of about 4 µs, and wasn't measured.
