"""What the documents promise beyond the five. `SPOILERS` has ways to make a record fail each check."""

import bisect
from collections import Counter, defaultdict
from functools import lru_cache
from itertools import accumulate

from .promises import OUTAGES, PAYOUT_BLOCKS, WAIT_MS_MAX, accounted, has_quorum_for
from .record import ANCHOR, ENDINGS, Run, is_commitment, swap, tables, variant

NO_ROOM = {"Rejected": {"would_be_refused": {"bridge": "no_room"}}}
NO_ROOM_IN_BLOCK = {"refused": {"bridge": "no_room"}}
FORGED = {"Rejected": "bad_signature"}
BLOCK_REQUESTS_MAX = 16_384
BATCH_WITHDRAWALS = 209
DEPOSIT_MIN = 100_000
# How far behind Keelchain the nodes that turn a withdrawal away may be.
LAG_BLOCKS = 2
# Quay may refuse every withdrawal once it has been this far behind for this long, by its own clock.
FAR_BEHIND_BLOCKS = 2
CATCHING_UP_MS = 4_000
NEVER = 1 << 32
RETRY_SECONDS_MAX = 10
FINISHED_BLOCKS = 12
SECOND_MS = 1_000
STARVED_READS_A_SECOND = 64
# A transfer counts as waiting for two blocks, and may wait a second.
STARVED_GAP_MS = 500
# A door sheds for 8 blocks after its last refusal, and confirms a block two after it was made.
SHEDDING_BLOCKS = 10


def answered(run, answer):
    return (it for it in run.lines["submission"] if it["sent"]["answer"] == answer)


def told_of_no_room(run):
    """At the door, or in a block."""
    yield from answered(run, NO_ROOM)
    yield from (it for it in run.lines["submission"]
                if it["sent"]["answer"].get("Confirmed", {}).get("outcome") == NO_ROOM_IN_BLOCK)


def turned_away(run):
    """A withdrawal with no room isn't paid. One that the door stopped, like a forgery, is in no block."""
    for entry in told_of_no_room(run):
        script = entry["sent"]["request"]["action"]["bridge"]["withdraw"]["script"]
        is_charged = entry["sent"]["answer"] == NO_ROOM and entry["id"] in run.landed
        holds = not (is_charged or run.paid.get(script) or run.parts.get(script))
        run.expect("turned away", holds, f"{entry['id']} had no room, and was carried out")
    for entry in answered(run, FORGED):
        run.expect("forged", entry["id"] not in run.landed, f"{entry['id']} is forged, and landed")


def lags(run):
    """For each Quay block, whether Quay had by then stayed far behind a height that Keelchain really reached."""
    reached, learnt, since_ms, is_lasting = 0, 0, None, False
    for block, later in zip(run.quay, [*run.quay[1:], None]):
        now_ms, reached = block["header"]["time_ms"], max(reached, block["reached"] or 0)
        if (block["tip"] or 0) > learnt and not block["is_partial"]:
            learnt = block["tip"]
            # A leader may keep its parent's time, so Keelchain is asked as of the next block.
            real = run.tip(later["header"]["time_ms"] if later else run.connected_ms[-1])
            is_behind = min(reached, real) >= learnt + FAR_BEHIND_BLOCKS
            since_ms = (since_ms or now_ms) if is_behind else None
            is_lasting = is_behind and now_ms - since_ms >= CATCHING_UP_MS
        yield is_lasting


def was_blind(run, sent):
    """Whether a request was under way between the fourth second of an outage of Keelchain and 4 s after it."""
    for fault in run.lines["fault"]:
        is_of_the_miner = fault["role"] == "keelchain" and set(fault["victims"]) <= {0}
        if is_of_the_miner and variant(fault["kind"])[0] in OUTAGES:
            lasting_ms, until_ms = fault["from_ms"] + CATCHING_UP_MS, fault["until_ms"] or sent["ended_ms"]
            if lasting_ms <= min(until_ms, sent["ended_ms"]) and sent["due_ms"] <= until_ms + CATCHING_UP_MS:
                return True
    return False


def sound_accounts(run: Run, until_ms: int) -> set[str]:
    """The accounts of the operators that keep their seats, and that no fault has touched by then."""
    victims = {victim for it in run.lines["fault"] for victim in it["victims"]
               if it["role"] == "operator" and it["from_ms"] <= until_ms}
    return {row["account"] for key, row in run.closing["operator"].items()
            if key not in victims and row["left_at"] is None and not row["ejected"]}


def had_no_room(run):
    """A Quay that refused everything would never be late, so a refusal needs a queue behind it.

    The least limit is a round and a half. One round of that may be empty batches, which no client
    sees. A batch closes when it is full of withdrawals or half full of coins, or with a block.
    Or Quay had stayed far behind Keelchain, as of one of its last blocks. Or Keelchain had
    been out of everyone's reach for as long as that takes, and was hardly back. Or operators had just
    reported their coins, and none that kept its seat and met no fault had enough for all that waited.
    """
    times, lagging = [it["header"]["time_ms"] for it in run.quay], list(lags(run))

    def was_behind(sent):
        first = max(0, bisect.bisect_left(times, sent["due_ms"]) - SHEDDING_BLOCKS)
        return any(lagging[first:bisect.bisect_right(times, sent["ended_ms"])])

    spans = [(run.tip(sent["ended_ms"]), it["amount"],
              max((height for height, _ in run.paid.get(it["script"], ())), default=NEVER))
             for sent, it in run.withdrawals]

    def batches(count, units):
        return count / BATCH_WITHDRAWALS + units / (run.params["lot_max"] / 4)

    @lru_cache(maxsize=None)
    def waiting(first, last):
        unpaid = [it for it in spans if it[0] <= last and it[2] > first - LAG_BLOCKS]
        return batches(len(unpaid), sum(it[1] for it in unpaid)) + len({it[0] for it in unpaid})

    floats = list(accumulate((dict(it.get("floats", ())) for it in run.quay), lambda old, new: {**old, **new}))

    def lacked_coins(sent: dict, amount: int) -> bool:
        first, last = run.tip(sent["due_ms"]), run.tip(sent["ended_ms"])
        needed = amount + sum(it[1] for it in spans if it[0] <= last and it[2] > first - LAG_BLOCKS)
        sound = sound_accounts(run, sent["ended_ms"])
        since = max(0, bisect.bisect_left(times, sent["due_ms"]) - SHEDDING_BLOCKS)
        return any(reports and all(units < needed for account, units in reports.items() if account in sound)
                   for reports in floats[since:bisect.bisect_right(times, sent["ended_ms"])])

    for entry in told_of_no_room(run):
        sent = entry["sent"]
        amount = sent["request"]["action"]["bridge"]["withdraw"]["amount"]
        own = batches(1, amount)
        ahead = waiting(run.tip(sent["due_ms"]), run.tip(sent["ended_ms"]))
        is_crowded = ahead + own >= min(run.founding["lanes"] - 1, 31) / 2
        holds = is_crowded or was_behind(sent) or was_blind(run, sent) or lacked_coins(sent, amount)
        run.expect("no room", holds, f"{entry['id']} was turned away behind {ahead:.1f} batches")


def answered_once(run):
    """A request has one place and one outcome, however often it is sent, and a nonce pays once."""
    nonces = Counter((it["request"]["account"], it["request"]["nonce"])
                     for it in run.confirmed.values() if it["request"]["fee"])
    run.expect("once", max(nonces.values(), default=1) == 1, "a nonce was spent twice")
    for entry in run.lines["submission"]:
        if answer := entry["sent"]["answer"].get("Confirmed"):
            first = run.confirmed[entry["id"]]["answer"]["Confirmed"]
            holds = all(answer[it] == first[it] for it in ("height", "outcome"))
            holds = holds and run.landed[entry["id"]] == 1
            run.expect("once", holds, f"request {entry['id']} has two places or outcomes")
        rejection = entry["sent"]["answer"].get("Rejected")
        if isinstance(rejection, dict) and "expired" in rejection:
            run.expect("once", not run.landed[entry["id"]], f"request {entry['id']} landed, though it was called expired")


def count_between(moments, first, last):
    return bisect.bisect_right(moments, last) - bisect.bisect_left(moments, first)


def read_refusals(run):
    """Tells whether a read that brought no value was lawfully refused.

    The nodes must have said that they are overloaded, and the record must show every condition that the
    documents set: a heavy reader, requests being shed, and slow blocks. The refusal must also be prompt.
    """
    reads = sorted(it["sent_ms"] for it in run.lines["read"])
    times = [it["header"]["time_ms"] for it in run.quay]
    slow = [late for early, late in zip(times, times[1:]) if late - early > STARVED_GAP_MS]
    sheds = sorted((it["sent"]["due_ms"], it["sent"]["ended_ms"]) for it, _ in shed(run))
    shed_until = list(accumulate((ended_ms for _, ended_ms in sheds), max))

    def may_refuse(read):
        if not read.get("is_shed"):
            return False
        sent_ms, ended_ms = read["sent_ms"], read["ended_ms"]
        # A client leaves a node that refused it alone for a second.
        from_ms = sent_ms - SECOND_MS
        first = times[max(0, bisect.bisect_left(times, from_ms) - SHEDDING_BLOCKS)]
        last = times[min(len(times) - 1, bisect.bisect_right(times, ended_ms) + SHEDDING_BLOCKS)]
        begun = bisect.bisect_right(sheds, (last, last))
        return (ended_ms < run.lines["end"][0] and ended_ms - sent_ms <= WAIT_MS_MAX
                and count_between(reads, from_ms - SECOND_MS, ended_ms) > STARVED_READS_A_SECOND
                and begun > 0 and shed_until[begun - 1] >= first and count_between(slow, first, last) > 0)

    return may_refuse


def all_answered(run):
    """A client gives up on a request or a read, hostile or not, only if Quay lacked a quorum."""
    calls = [(it["sent"]["due_ms"], it["sent"]["ended_ms"], "Failed" not in it["sent"]["answer"])
             for it in run.lines["submission"]]
    may_refuse = read_refusals(run)
    for read in run.lines["read"]:
        is_refused = may_refuse(read)
        run.counts["reads refused"] += is_refused
        calls.append((read["sent_ms"], read["ended_ms"], read["proof"] or is_refused))
    for from_ms, until_ms, is_answered in calls:
        span_ms = min(until_ms - from_ms - 1, WAIT_MS_MAX)
        holds = is_answered or not has_quorum_for(run, from_ms, until_ms, span_ms)
        run.expect("answered", holds, f"a call at {from_ms} had no answer in {until_ms - from_ms} ms")


def told(run):
    """Users saw their mints and withdrawals themselves, unless a read was refused while the row was there."""
    may_refuse = read_refusals(run)
    refusals = sorted(it["ended_ms"] for it in run.lines["read"] if may_refuse(it))
    reached_ms = {it["height"]: it["connected_ms"] for it in reversed(run.blocks)}
    absent_ms = {tuple(row[:2]): it["ended_ms"] for it in run.lines["read"] for row in it["rows"]
                 if row and row[0] in ("deposit", "withdrawal") and not row[2]}
    for table, key, row in run.unread:
        if table == "withdrawal" and len(run.seen[table][key]) == 1:
            since = row["requested"]
        elif table == "deposit" and key in run.deposits and "minted" in row["status"]:
            since = run.mined.get(row["status"]["minted"]["sweep"])
        else:
            continue
        # A user stops asking once it is shown that the row has gone.
        from_ms, gone_ms = reached_ms.get(since, 0), absent_ms.get((table, key), 0)
        until_ms = gone_ms if gone_ms > from_ms else run.lines["end"][0]
        run.counts["left to the archive"] += 1
        run.expect("told", count_between(refusals, from_ms, until_ms) > 0, f"no client was shown {table} {key}")


def shed(run):
    """Each request that was turned away as overloaded, with the seconds after which to try again."""
    for entry in run.lines["submission"]:
        rejection = entry["sent"]["answer"].get("Rejected")
        if isinstance(rejection, dict) and "overloaded" in rejection:
            yield entry, rejection["overloaded"]["retry_seconds"]


def shed_fairly(run):
    """Only transfers, withdrawals and new addresses are shed, with a time to try again. Only a faulty node keeps a copy."""
    is_sound = all(it["role"] != "sequencer" for it in run.lines["fault"])
    for entry, seconds in shed(run):
        kind, fields = variant(entry["sent"]["request"]["action"])
        kind = variant(fields)[0] if kind == "bridge" else kind
        holds = kind in ("transfer", "withdraw", "open_address_with") and 1 <= seconds <= RETRY_SECONDS_MAX
        run.expect("shed", holds, f"a request to {kind} was shed for {seconds} s")
        if is_sound and entry["id"] in run.landed and entry["id"] not in run.confirmed:
            run.expect("shed", False, f"{entry['id']} was shed, and landed")


def fresh_timeouts(run):
    """A withdrawal's timeout leaves operators their 2 hours, even if Quay couldn't see Keelchain."""
    for sent, fields in run.withdrawals:
        for part in run.parts[fields["script"]]:
            left = part["requested"] + run.params["reclaim_blocks"] - run.tip(sent["due_ms"])
            run.expect("timeouts", left >= PAYOUT_BLOCKS, f"{part['script']} had {left} blocks")


def bounded(run):
    """Blocks, Sweeps and lots keep to their limits."""
    for parent, block in zip(run.quay, run.quay[1:]):
        holds = len(block["requests"]) <= BLOCK_REQUESTS_MAX
        holds = holds and block["header"]["time_ms"] >= parent["header"]["time_ms"]
        run.expect("bounds", holds, f"Quay block {block['header']['height']} is too large or early")
    for number, lot in run.closing["lot"].items():
        run.expect("bounds", lot["output"]["value"] <= run.params["lot_max"], f"lot {number}")
    swept = Counter(run.spender[it]["txid"] for it in run.deposits
                    if it in run.spender and run.spender[it]["txid"] not in run.refunds)
    for txid, count in swept.items():
        run.expect("bounds", count <= run.founding["deposits_per_sweep"], f"Sweep {txid} is too large")


def sweeps_commit(run):
    """A Sweep of deposits alone ends with a commitment to them. No other output of a Sweep holds nothing."""
    deposits = run.deposits.keys() | run.seen["deposit"].keys()
    for _, transaction in run.transactions(run.final):
        spends, outputs = transaction["spends"], transaction["outputs"]
        if not deposits.isdisjoint(spends) and transaction["txid"] not in run.refunds:
            has_commitment = is_commitment(outputs[-1])
            holds = all(it["value"] for it in outputs[:len(outputs) - has_commitment])
            holds = holds and (has_commitment or not deposits >= set(spends))
            run.expect("commitment", holds, f"Sweep {transaction['txid']} has the wrong empty outputs")


def as_asked(run):
    """A withdrawal's parts are numbered on from its answer, are its owner's, and add up to it."""
    for sent, fields in run.withdrawals:
        first = sent["answer"]["Confirmed"]["outcome"]["accepted"]["number"]
        count = len(run.parts[fields["script"]])
        parts = [run.seen["withdrawal"].get(it, [(0, None)])[-1][1] for it in range(first, first + count)]
        holds = all(it and it["account"] == sent["request"]["account"]
                    and it["script"] == fields["script"]
                    and it["amount"] <= run.params["lot_max"] // 2 for it in parts)
        holds = holds and sum(it["amount"] for it in parts) == fields["amount"]
        run.expect("as asked", holds, f"withdrawal {first} is not what was asked for")
    for outpoint in run.deposits.keys() & run.seen["deposit"].keys():
        deposit, row = run.deposits[outpoint], run.seen["deposit"][outpoint][-1][1]
        is_dust = deposit["coin"]["value"] < DEPOSIT_MIN
        holds = row["terms"] == deposit["terms"] and not (is_dust and "minted" in row["status"])
        run.expect("as asked", holds, f"{outpoint} is another's, or is dust and was minted")


def sights(run, table, ending):
    """Each time that a client was shown this ending."""
    for key, versions in run.seen[table].items():
        for at_ms, row in versions:
            kind, fields = variant(row["status"])
            if kind == ending:
                yield key, at_ms, row, fields


def final_states(run):
    """`paid` and `refunded` are shown only once buried, and `reclaimed` only after the timeout or its owner's cancel."""
    cancels = run.cancels()
    for key, at_ms, row, payout in sights(run, "withdrawal", "paid"):
        payment = (run.mined.get(payout["txid"]), row["amount"])
        holds = run.is_buried(payout["txid"], at_ms) and payment in run.paid.get(row["script"], ())
        run.expect("final", holds, f"withdrawal {key} was shown as paid with no buried payout")
    for key, at_ms, row, _ in sights(run, "withdrawal", "reclaimed"):
        cancel = cancels.get((row["account"], key))
        is_cancelled = cancel is not None and cancel["due_ms"] <= at_ms
        holds = is_cancelled or run.tip(at_ms) >= row["requested"] + run.params["reclaim_blocks"]
        run.expect("final", holds, f"withdrawal {key} was reclaimed before its timeout")
    for key, at_ms, _, fields in sights(run, "deposit", "refunded"):
        is_spender = run.spender.get(key, {}).get("txid") == fields["refund"]
        holds = is_spender and run.is_buried(fields["refund"], at_ms)
        run.expect("final", holds, f"{key} was shown as refunded with no buried Refund")


def finished(run):
    """Each crossing that was shown to have ended, with the Keelchain block that ended it, and when it was first shown."""
    for table in ("deposit", "withdrawal"):
        for key, versions in run.seen[table].items():
            for at_ms, row in versions:
                kind, fields = variant(row["status"])
                if kind == "paid":
                    yield table, key, fields["height"] + run.params["burial_blocks"] - 1, at_ms
                elif kind in ENDINGS:
                    yield table, key, fields if kind == "reclaimed" else fields["at"], at_ms
                if kind in ENDINGS:
                    break


def stays_then_goes(run):
    """A finished crossing's row stays for 12 blocks and then goes. No withdrawal's is gone any sooner."""
    ended = list(finished(run))
    for _, rows in run.lines["state"]:
        state = tables(rows)
        reached = state["keelchain"][None]["buried"]["height"] + run.params["burial_blocks"] - 1
        for table, key, height, shown_ms in ended:
            if height < reached < height + FINISHED_BLOCKS:
                run.expect("stays", key in state[table], f"{table} {key} left the state early")
            elif reached > run.tip(shown_ms) + FINISHED_BLOCKS:
                run.expect("goes", key not in state[table], f"{table} {key} is still in the state")
    ends = {key: height for table, key, height, _ in ended if table == "withdrawal"}
    for read in run.lines["read"]:
        for table, key, row in filter(None, read["rows"]):
            if table == "withdrawal" and row is None:
                holds = run.tip(read["ended_ms"]) >= ends.get(key, NEVER) + FINISHED_BLOCKS
                run.expect("stays", holds, f"withdrawal {key} was read as gone too soon")


def no_skimming(run):
    """A Sweep's deposits are minted exactly what the vault gained by it."""
    minted = defaultdict(dict)
    for outpoint, _, _, mint in sights(run, "deposit", "minted"):
        minted[mint["sweep"]][outpoint] = mint["amount"]
    for _, transaction, left, _ in run.vault(run.final):
        if mints := minted.get(transaction["txid"]):
            surplus = -left - sum(mints.values())
            run.expect("no skimming", surplus == 0, f"{transaction['txid']} is off by {surplus}")


def cheats(run):
    faults = [it for it in run.lines["fault"] if variant(it["kind"])[0] == "Cheat"]
    return {run.seat(victim) for it in faults if it["role"] == "operator" for victim in it["victims"]}


def seats_kept(run):
    """Only a cheat is ejected."""
    guilty = cheats(run)
    for number, operator in run.closing["operator"].items():
        holds = not operator["ejected"] or run.seat(number) in guilty
        run.expect("seats", holds, f"honest operator {number} was ejected")


CHECKS = (turned_away, had_no_room, answered_once, bounded, as_asked, final_states, no_skimming,
          seats_kept, all_answered, fresh_timeouts, shed_fairly, stays_then_goes, told, sweeps_commit)


def tell_of_no_room(run, sent, **times):
    entry = next(it for it in run.lines["submission"] if it["sent"] is sent)
    return swap(entry, "sent", {**sent, "answer": NO_ROOM, **times})


def paid_though_turned_away(run):
    return tell_of_no_room(run, run.withdrawals[0][0])


def turned_away_when_idle(run):
    sent, at_ms = min(run.withdrawals, key=lambda it: it[1]["amount"])[0], run.connected_ms[0]
    return tell_of_no_room(run, sent, due_ms=at_ms, ended_ms=at_ms)


def landed_twice(run):
    return swap(run.landed, next(iter(run.confirmed)), 2)


def given_up_on(run):
    entry, due_ms = run.lines["submission"][0], run.connected_ms[0]
    times = {"due_ms": due_ms - WAIT_MS_MAX, "ended_ms": due_ms - 1}
    return swap(entry, "sent", {**entry["sent"], "answer": {"Failed": ""}, **times})


def refuse_reads(run, reads=2 * STARVED_READS_A_SECOND, wait_ms=1, is_shedding=True, gap_ms=SECOND_MS,
                 is_shed=True):
    """Puts only refused reads on the record, before its first fault. By default they are all excused."""
    at_ms = run.connected_ms[0] - 3 * WAIT_MS_MAX
    refused = {"sent_ms": at_ms, "ended_ms": at_ms + wait_ms, "proof": None, "rows": [], "is_shed": is_shed}
    answer = {"Rejected": {"overloaded": {"retry_seconds": 1}}}
    sheds = [{"sent": {"due_ms": at_ms, "ended_ms": at_ms, "answer": answer}}] if is_shedding else []
    blocks = [{"header": {"time_ms": at_ms + nth * gap_ms}} for nth in range(2)]
    undo = (swap(run.lines, "read", [refused] * reads), swap(run.lines, "submission", sheds),
            swap(vars(run), "quay", blocks))
    return lambda: [it() for it in undo]


def reader_failed_otherwise(run):
    return refuse_reads(run, is_shed=False)


def light_reader_refused(run):
    return refuse_reads(run, reads=STARVED_READS_A_SECOND)


def reader_refused_late(run):
    return refuse_reads(run, wait_ms=WAIT_MS_MAX + 1)


def reader_refused_with_nothing_shed(run):
    return refuse_reads(run, is_shedding=False)


def reader_refused_by_a_quick_quay(run):
    return refuse_reads(run, gap_ms=STARVED_GAP_MS)


def mint_never_shown(run):
    """Reads were refused, but not while it was there."""
    for key, _, row, _ in sights(run, "deposit", "minted"):
        if key in run.deposits:
            undo = swap(vars(run), "unread", [["deposit", key, row]]), refuse_reads(run)
            return lambda: [it() for it in undo]


def withdrawal_never_shown(run):
    key, versions = next(iter(run.seen["withdrawal"].items()))
    undo = (swap(vars(run), "unread", [["withdrawal", key, versions[-1][1]]]),
            swap(run.seen["withdrawal"], key, versions[-1:]), refuse_reads(run))
    return lambda: [it() for it in undo]


def reclaim_shed(run):
    for entry in run.lines["submission"]:
        if "open_address_with" in entry["sent"]["request"]["action"].get("bridge", ()):
            answer = {"Rejected": {"overloaded": {"retry_seconds": 1}}}
            request = {**entry["sent"]["request"], "action": {"bridge": {"reclaim": {}}}}
            return swap(entry, "sent", {**entry["sent"], "request": request, "answer": answer})


def gone_while_open(run):
    read = {"ended_ms": run.connected_ms[0], "rows": [["withdrawal", next(iter(run.seen["withdrawal"])), None]]}
    return swap(run.lines, "read", [read])


def never_leaves(run):
    rows, last = run.lines["state"][-1][1], run.closing["keelchain"][None]["buried"]["height"]
    for table, key, _, shown_ms in finished(run):
        if last > run.tip(shown_ms) + FINISHED_BLOCKS:
            rows.append([table, key, {}])
            return rows.pop


def timed_from_long_ago(run):
    return swap(run.parts[run.withdrawals[0][1]["script"]][0], "requested", -PAYOUT_BLOCKS)


def stuffed_block(run):
    return swap(run.quay[-1], "requests", [""] * (BLOCK_REQUESTS_MAX + 1))


def sweep_with_an_anchor(run):
    for outpoint, _, _, _ in sights(run, "deposit", "minted"):
        sweep = run.spender[outpoint]
        return swap(sweep, "outputs", sweep["outputs"] + [{"script_pubkey": ANCHOR, "value": 0}])


def anothers_withdrawal(run):
    return swap(run.parts[run.withdrawals[0][1]["script"]][0], "account", "thief")


def paid_before_it_was_mined(run):
    for key, _, row, payout in sights(run, "withdrawal", "paid"):
        early_ms = run.final[run.mined[payout["txid"]]]["connected_ms"] - 1
        return swap(run.seen["withdrawal"], key, [(early_ms, row)])


def minted_a_unit_short(run):
    for _, _, _, mint in list(sights(run, "deposit", "minted"))[-1:]:
        return swap(mint, "amount", mint["amount"] - 1)


def operators_own_minted_a_unit_short(run):
    own = [mint for key, _, _, mint in sights(run, "deposit", "minted") if key not in run.deposits]
    for mint in own[-1:]:
        return swap(mint, "amount", mint["amount"] - 1)


def lot_moved_whole_to_a_stranger(run):
    """It has a roll's shape and no fare, and Quay goes on counting it as a lot."""
    block = run.final[run.closing["keelchain"][None]["buried"]["height"]]
    for lot in (it["output"] for it in run.closing["lot"].values() if it["status"] == "free"):
        outputs = [{"script_pubkey": "stranger", "value": lot["value"]}]
        theft = {"txid": "theft", "spends": [lot["outpoint"]], "outputs": outputs}
        undo = swap(block, "transactions", block["transactions"] + [theft]), swap(lot, "outpoint", "theft:0")
        return lambda: [it() for it in undo]


def honest_one_ejected(run):
    operators = run.closing["operator"]
    for number in operators:
        if run.seat(number) not in cheats(run):
            return swap(operators[number], "ejected", True)


SPOILERS = (
    (turned_away, paid_though_turned_away),
    (had_no_room, turned_away_when_idle),
    (answered_once, landed_twice),
    (all_answered, given_up_on),
    (all_answered, reader_failed_otherwise),
    (all_answered, light_reader_refused),
    (all_answered, reader_refused_late),
    (all_answered, reader_refused_with_nothing_shed),
    (all_answered, reader_refused_by_a_quick_quay),
    (told, mint_never_shown),
    (told, withdrawal_never_shown),
    (fresh_timeouts, timed_from_long_ago),
    (shed_fairly, reclaim_shed),
    (stays_then_goes, gone_while_open),
    (stays_then_goes, never_leaves),
    (bounded, stuffed_block),
    (sweeps_commit, sweep_with_an_anchor),
    (as_asked, anothers_withdrawal),
    (final_states, paid_before_it_was_mined),
    (no_skimming, minted_a_unit_short),
    (no_skimming, operators_own_minted_a_unit_short),
    (accounted, lot_moved_whole_to_a_stranger),
    (seats_kept, honest_one_ejected),
)
