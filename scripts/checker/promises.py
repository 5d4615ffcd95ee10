"""The five promises."""

import bisect
from collections import Counter, defaultdict

from .advances import plus, returned
from .record import ANCHOR, ENDINGS, is_commitment, tables, variant

PAYOUT_BLOCKS = 12
STALL_MS_MAX = 20_000
WAIT_MS_MAX = 30_000
# An OP_RETURN of 44 bytes that begin with "quay". A height and a digest follow.
QUAY_COMMITMENT = "6a2c71756179"
OUTAGES = ("Kill", "Pause", "Cut", "Cheat")


def backed(run):
    """1: no mint before its Sweep is buried, and no state that owes more than the buried vault."""
    for outpoint, versions in run.seen["deposit"].items():
        for at_ms, row in versions:
            kind, mint = variant(row["status"])
            if kind == "minted":
                run.expect(1, run.is_buried(mint["sweep"], at_ms), f"{outpoint} minted early")
    for head, rows in run.lines["state"]:
        state = tables(rows)
        buried = state["keelchain"][None]["buried"]["height"]
        depth = run.tip(head["time_ms"]) - buried + 1
        run.expect(1, depth >= run.params["burial_blocks"], f"block {buried} isn't buried")
        left = spare(run, state, buried)
        run.expect(1, left >= 0, f"Quay block {head['height']} owes {-left} units too many")


def spare(run, state, buried):
    """What the vault holds at this height beyond the state's debts and its burned fees."""
    owed = sum(it["balance"] for it in state["account"].values()) + state["burned"].get(None, 0)
    owed += sum(it["bond"] for it in state["operator"].values())
    owed += sum(it["credit"] for it in state["receipt"].values())
    owed += sum(it["output"]["value"] for it in state["lot"].values()
                if variant(it["status"])[0] == "released")
    owed += sum(it["amount"] + it["fee"] for it in state["withdrawal"].values()
                if variant(it["status"])[0] not in ENDINGS)
    *_, (_, _, _, coins) = run.vault(run.final[:buried + 1])
    return sum(coins.values()) - owed


def accounted(run):
    """1: Quay's lots are the buried vault's coins, so no Sweep or roll has put any elsewhere."""
    buried = run.closing["keelchain"][None]["buried"]["height"]
    *_, (_, _, _, coins) = run.vault(run.final[:buried + 1])
    scripts = {f"{it['txid']}:{vout}": output["script_pubkey"] for _, it in run.transactions(run.final)
               for vout, output in enumerate(it["outputs"])}
    real = {it for it in coins.items() if scripts[it[0]] not in run.harbours}
    said = {(it["output"]["outpoint"], it["output"]["value"]) for it in run.closing["lot"].values()
            if variant(it["status"])[0] != "planned"}
    for coin in real | said:
        run.expect(1, coin in real and coin in said, f"only one ledger has the lot {coin[0]}")


def endings(run, table, promise):
    """An ending, once shown, never changes."""
    for key, versions in run.seen[table].items():
        statuses = [row["status"] for _, row in versions]
        ended = [nth for nth, it in enumerate(statuses) if variant(it)[0] in ENDINGS]
        stays = not ended or all(it == statuses[ended[0]] for it in statuses[ended[0]:])
        run.expect(promise, stays, f"{table} {key} changed its ending")


def unburied_sweeps(run):
    """The transactions near Keelchain's last tip that make nothing but lots of Quay's plans.

    A run doesn't wait for hostile deposits, so it may end before one's Sweep is buried. Quay's
    closing state may be a block behind.
    """
    planned = {(it["output"]["outpoint"], it["output"]["value"]) for it in run.closing["lot"].values()
               if variant(it["status"])[0] == "planned"}
    return {it["txid"] for _, it in run.transactions(run.final[-run.params["burial_blocks"]:])
            if all((f"{it['txid']}:{vout}", output["value"]) in planned or vout > 0 and is_commitment(output)
                   for vout, output in enumerate(it["outputs"]))}


def minted_once(run):
    """2: each mined deposit has the one ending that Keelchain gave it, and was credited once."""
    endings(run, "deposit", 2)
    unburied = unburied_sweeps(run)
    for outpoint, deposit in run.deposits.items():
        mined, spender = run.mined.get(outpoint.split(":")[0]), run.spender.get(outpoint)
        versions = run.seen["deposit"].get(outpoint)
        kind, fields = variant(versions[-1][1]["status"]) if versions else (None, None)
        if mined is None:
            run.expect(2, kind != "minted", f"{outpoint} vanished, and was minted")
        elif spender is None or spender["txid"] in unburied:
            run.expect(2, deposit["hostile"] and kind != "minted", f"{outpoint} has no ending")
        elif spender["txid"] in run.refunds:
            waited = run.mined[spender["txid"]] - mined
            holds = kind != "minted" and waited >= run.params["refund_blocks"]
            run.expect(2, holds, f"{outpoint} was refunded after {waited} blocks, and is {kind}")
        else:
            holds = kind == "minted" and fields["sweep"] == spender["txid"]
            holds = holds and 0 < fields["amount"] <= deposit["coin"]["value"]
            run.expect(2, holds, f"{outpoint} was swept, and is {kind}")
    balances(run)


def balances(run):
    """Each user's closing balance is its opening one plus what it was told, give or take what it wasn't."""
    change, returns = Counter(), defaultdict(lambda: {0})
    for sent in run.confirmed.values():
        change[sent["request"]["account"]] -= sent["request"]["fee"]
    for sent, kind, fields in run.accepted():
        if kind == "transfer":
            change[sent["request"]["account"]] -= fields["amount"]
            change[fields["to"]] += fields["amount"]
    for sent, fields in run.withdrawals:
        account, parts = sent["request"]["account"], run.parts[fields["script"]]
        for part in parts:
            if variant(part["status"])[0] != "reclaimed":
                change[account] -= part["amount"] + part["fee"]
    for outpoint in run.deposits.keys() & run.seen["deposit"].keys():
        row = run.seen["deposit"][outpoint][-1][1]
        kind, mint = variant(row["status"])
        minted = mint["amount"] if kind == "minted" else 0
        account = bytes(row["terms"]["account"]).hex()
        change[account] += row["advance"]["paid"] if row["advance"] else minted
        if row["advance"]:
            returns[account] = plus(returns[account], returned(run, outpoint, row))

    debits, credits = untold(run)
    for account in change.keys() | debits.keys() | credits.keys():
        before, after = (it.get(account, {"balance": 0})["balance"]
                         for it in (run.opening["account"], run.closing["account"]))
        extra = after - before - change[account]
        holds = any(-debits[account] <= extra - it <= credits[account] for it in returns[account])
        run.expect(2, holds, f"account {account} is off by {extra}")


def untold(run):
    """The most that each account can have lost, and gained, by requests that landed unanswered."""
    debits, credits = Counter(), Counter()
    requests = {it["id"]: it["sent"]["request"] for it in run.lines["submission"]
                if it["id"] in run.landed and it["id"] not in run.confirmed}
    for request in (it for it in requests.values() if it["fee"]):
        run.counts["landed untold"] += 1
        kind, fields = variant(request["action"])
        kind, fields = variant(fields) if kind == "bridge" else (kind, fields)
        debits[request["account"]] += request["fee"]
        if kind == "transfer":
            debits[request["account"]] += fields["amount"]
            credits[fields["to"]] += fields["amount"]
        elif kind == "withdraw":
            debits[request["account"]] += fields["amount"] + fields["fee_max"]
    return debits, credits


def wallets(run):
    """What each operator's wallet holds after each block."""
    coins, held, history = {}, Counter(), []
    for block in run.final:
        for transaction in block["transactions"]:
            for owner, value in filter(None, (coins.pop(it, None) for it in transaction["spends"])):
                held[owner] -= value
            for vout, output in enumerate(transaction["outputs"]):
                if (owner := run.by_wallet.get(output["script_pubkey"])) is not None:
                    coins[f"{transaction['txid']}:{vout}"] = owner, output["value"]
                    held[owner] += output["value"]
        history.append(held.copy())
    return history


def is_excused(run, held, from_ms, deadline, amount):
    """Whether at some moment Quay lacked a quorum, or no sound operator held more than `amount`."""
    until_ms = run.final[deadline]["connected_ms"]
    faults = [it for it in run.lines["fault"] if variant(it["kind"])[0] in OUTAGES]

    def victims(role, at_ms):
        return {victim for it in faults for victim in it["victims"]
                if it["role"] == role and it["from_ms"] <= at_ms <= (it["until_ms"] or at_ms)}

    def is_unserved(at_ms):
        funded = {operator for operator, units in held[run.tip(at_ms)].items() if units > amount}
        return (funded <= victims("operator", at_ms)
                or len(victims("sequencer", at_ms)) > (run.founding["sequencers"] - 1) // 3)

    changes = [it["from_ms"] for it in faults]
    changes += [it["connected_ms"] for it in run.final[deadline - PAYOUT_BLOCKS:deadline + 1]]
    return any(is_unserved(it) for it in [from_ms, *changes] if from_ms <= it <= until_ms)


def never_lost(run):
    """3: what reached the address and what came back add up to the request, in time."""
    endings(run, "withdrawal", 3)
    held, cancels = wallets(run), run.cancels()
    cancelled = defaultdict(list)
    for key, versions in run.seen["withdrawal"].items():
        part = versions[-1][1]
        if cancel := cancels.get((part["account"], key)):
            cancelled[part["script"]].append((part, run.tip(cancel["due_ms"])))
    for sent, fields in run.withdrawals:
        script, asked = fields["script"], run.tip(sent["ended_ms"])
        payments, parts = run.paid.get(script, []), run.parts[script]
        back = [it for it in parts if variant(it["status"])[0] == "reclaimed"]
        total = sum(value for _, value in payments) + sum(it["amount"] for it in back)
        run.expect(3, total == fields["amount"], f"{script} got {total} of {fields['amount']}")
        run.expect(3, sum(it["fee"] for it in parts) <= fields["fee_max"], f"{script} overpaid")
        run.expect(3, all(it["reclaim"] for it in back), f"{script} was sent back unasked")
        deadline = asked + PAYOUT_BLOCKS
        # A part that its owner cancelled before the deadline is not late.
        overdue = [it for it in back if not any(it is part and at < deadline for part, at in cancelled[script])]
        late = [it["amount"] for it in overdue] + [value for at, value in payments if at > deadline]
        if deadline < len(run.final) and late:
            excused = is_excused(run, held, sent["ended_ms"], deadline, min(late))
            run.counts["late, excused"] += excused
            run.expect(3, excused, f"{script} wasn't paid by block {deadline}")


def has_quorum_for(run, from_ms, until_ms, limit_ms):
    """Whether, for over `limit_ms` on end in this span, a quorum of sequencers had no fault."""
    faults = [it for it in run.lines["fault"]
              if it["role"] == "sequencer" and variant(it["kind"])[0] in OUTAGES]

    def is_short(at_ms):
        down = {victim for it in faults for victim in it["victims"]
                if it["from_ms"] <= at_ms <= (it["until_ms"] or at_ms)}
        return len(down) > (run.founding["sequencers"] - 1) // 3

    starts = [from_ms] + [it["until_ms"] + 1 for it in faults if it["until_ms"]]
    return any(
        not is_short(start) and not any(
            is_short(it["from_ms"]) for it in faults if start <= it["from_ms"] <= start + limit_ms)
        for start in starts if from_ms <= start < until_ms - limit_ms)


def live(run):
    """3: the 2 hours start at a confirmation, so a quorum must not keep clients waiting for one."""
    sent = [it["sent"] for it in run.lines["submission"]]
    told = sorted(it["ended_ms"] for it in sent if "Confirmed" in it["answer"])
    for it in sent:
        rejection = it["answer"].get("Rejected")
        has_expired = isinstance(rejection, dict) and "expired" in rejection
        if it["hostile"] or (rejection and not has_expired):
            continue
        due_ms, ended_ms = it["due_ms"], it["ended_ms"]
        is_left_out = has_quorum_for(run, due_ms, ended_ms, WAIT_MS_MAX)
        run.expect(3, not is_left_out, f"a request stayed unconfirmed for {ended_ms - due_ms} ms")
        if ended_ms - due_ms > STALL_MS_MAX:
            others = told[bisect.bisect_right(told, due_ms):bisect.bisect_left(told, ended_ms)]
            gaps = zip([due_ms] + others, others + [ended_ms])
            is_stalled = any(has_quorum_for(run, *gap, STALL_MS_MAX)
                             for gap in gaps if gap[1] - gap[0] > STALL_MS_MAX)
            run.expect(3, not is_stalled, f"Quay confirmed nothing for long after {due_ms}")


def branches(run):
    """Each chain that was Keelchain's best until a reorg, and then the final one."""
    branch = []
    for block in run.blocks:
        if block["height"] < len(branch):
            yield branch
            branch = branch[:block["height"]]
        branch.append(block)
    yield run.final


def earned(run):
    """4: coins leave the vault only to users, or to an operator that has paid users as much."""
    for branch in branches(run):
        earned_on(run, branch)


def earned_on(run, branch):
    by_receipt, by_wallet = ({script: run.seat(it) for script, it in owners.items()}
                             for owners in (run.by_receipt, run.by_wallet))
    fees = {it["script"]: sum(part["fee"] for part in run.parts[it["script"]]) / it["amount"]
            for _, it in run.withdrawals}
    owed = Counter()
    for _, transaction, left, _ in run.vault(branch):
        outputs = [(it["script_pubkey"], it["value"]) for it in transaction["outputs"]]
        to_users = [(script, value) for script, value in outputs if script in fees]
        payers = [by_receipt[script] for script, _ in outputs if script in by_receipt]
        run.counts["takes"] += branch is run.final and left > 0 and not to_users
        if left <= 0:
            for payer in payers[:1]:
                owed[payer] += sum(value + round(value * fees[it]) + 1 for it, value in to_users)
        elif to_users:
            given_up = sum(min((it["fee"] for it in run.parts[script] if it["amount"] == value), default=0)
                           for script, value in to_users)
            holds = left == sum(value for _, value in to_users) + given_up
            run.counts["harbour payouts"] += branch is run.final
            run.expect(4, holds, f"{transaction['txid']} takes other than its users' coins and fees")
        else:
            taker = next((by_wallet[it] for it, _ in outputs if it in by_wallet), None)
            owed[taker] -= left
            run.expect(4, owed[taker] >= 0, f"{transaction['txid']} overpays operator {taker}")


def committed(run):
    """5: each Quay commitment names a block of the chain that clients saw. No stranger in a run copies their form."""
    digests = {block["header"]["height"] - 1: block["header"]["parent"] for block in run.quay}
    for _, transaction in run.transactions(run.blocks):
        script = transaction["outputs"][-1]["script_pubkey"]
        if script.startswith(QUAY_COMMITMENT):
            named = script.removeprefix(QUAY_COMMITMENT)
            height, digest = int(named[:16], 16), named[16:]
            # Keelchain's record may go on after Quay's has ended.
            run.expect(5, digests.get(height, digest) == digest, f"Quay has dropped its block {height}")


def final(run):
    """5: one chain holds every answer, and a read shows all that its client had been told."""
    blocks = run.quay
    for parent, child in zip(blocks, blocks[1:]):
        run.expect(5, child["header"]["parent"] == parent["digest"], "Quay's chain breaks")
    run.expect(5, not run.lines["fork"], "a client saw a fork")
    committed(run)
    by_height = {it["header"]["height"]: (it["digest"], set(it["requests"])) for it in blocks}
    told = []
    answers = [(it["id"], it["sent"]) for it in run.lines["submission"]]
    for request, sent in answers:
        if answer := sent["answer"].get("Confirmed"):
            holds = request in by_height.get(answer["height"], (None, ()))[1]
            holds = holds and by_height[answer["proof"]["height"]][0] == answer["proof"]["header"]
            run.expect(5, holds, f"request {request} left block {answer['height']}")
            told.append((sent["ended_ms"], answer["height"], sent["request"]))
    told.sort(key=lambda it: -it[0])
    floor, nonces = 0, defaultdict(list)
    reads = [it for it in run.lines["read"] if it["proof"]]
    for read in sorted(reads, key=lambda it: it["sent_ms"]):
        while told and told[-1][0] < read["sent_ms"]:
            _, height, request = told.pop()
            floor = max(floor, height)
            if request["fee"]:
                nonces[request["account"]].append(request["nonce"])
        height = read["proof"]["height"]
        holds = height >= floor and by_height[height][0] == read["proof"]["header"]
        run.expect(5, holds, f"a read came from block {height}, with the floor at {floor}")
        for table, account, row in filter(None, read["rows"]):
            if table == "account" and nonces[account]:
                holds = row and is_spent(row["nonces"], nonces[account][-1])
                run.expect(5, holds, f"account {account} doesn't show its own request")


def is_spent(nonces, nonce):
    """Spent nonces are written as runs: the distance from the last run, the length less one, and an expiry."""
    start, (_known_from, steps) = 0, nonces or (0, [])
    for gap, span, _expiry in steps:
        if start + gap <= nonce <= start + gap + span:
            return True
        start += gap + span
    return False


CHECKS = (backed, accounted, minted_once, never_lost, live, earned, final)


def doctor(run, check):
    """Spoils the record so that it fails one check."""
    if check is backed:
        rows = filter(None, run.lines["state"][-1][1])
        next(value for table, _, value in rows if table == "account")["balance"] += 1 << 50
    elif check is accounted:
        lots = run.closing["lot"]
        del lots[next(it for it in lots if variant(lots[it]["status"])[0] != "planned")]
    elif check is minted_once:
        spenders = (run.spender[it]["txid"] for it in run.deposits if it in run.spender)
        run.refunds ^= {next(spenders)}
    elif check is never_lost:
        script = next(it["script"] for _, it in run.withdrawals if it["script"] in run.paid)
        run.paid[script] *= 2
    elif check is live:
        # After the run, when no fault can excuse it, one more request gets no answer.
        due_ms = max(it["sent"]["ended_ms"] for it in run.lines["submission"])
        sent = {"hostile": False, "answer": {"Failed": ""}, "due_ms": due_ms,
                "ended_ms": due_ms + STALL_MS_MAX + 1}
        run.lines = {**run.lines, "fault": [], "submission": [{"sent": sent}]}
    elif check is earned:
        # A lot goes to an operator that has paid nobody, in a transaction shaped like a roll.
        *_, (_, _, _, coins) = run.vault(run.final)
        run.by_wallet["thief"] = -1
        lot = max(coins, key=coins.get)
        outputs = [{"script_pubkey": "thief", "value": coins[lot]}]
        theft = {"txid": "theft", "spends": [lot, *run.deposits], "outputs": outputs}
        run.final.append({"height": len(run.final), "transactions": [theft]})
    else:
        next(it for it in run.quay if run.confirmed.keys() & it["requests"])["requests"].clear()
