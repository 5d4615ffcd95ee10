"""Operators' credit, the lock on the Take, and burned fees. `SPOILERS` is as in `terms`."""

from collections import defaultdict

from .promises import spare
from .record import tables, variant
from .terms import sights, swap

BOUNTIES_PER_BOND = 10


def repayments(run):
    """Each transaction that moves a lot to an operator, its value, and whether it spends receipts."""
    users, owners = {it["script"] for _, it in run.withdrawals}, receipts(run)
    for height, transaction, left, _ in run.vault(run.final):
        scripts = {it["script_pubkey"] for it in transaction["outputs"]}
        if left > 0 and users.isdisjoint(scripts):
            yield height, transaction, left, not owners.keys().isdisjoint(transaction["spends"])


def takes(run):
    """Each Take, with its gate and the lot's value. A prompt Take names its Claim, and spends no gate."""
    owners = receipts(run)
    # Anyone can write a Claim's tag, so one whose Release spent receipts goes first.
    tagged = sorted((it for _, it in run.transactions(run.final) if it["claims"]), key=lambda it:
                    owners.keys().isdisjoint((run.spender.get(f"{it['txid']}:1") or {"spends": []})["spends"]))
    for height, transaction, left, is_redeem in repayments(run):
        if not is_redeem:
            gates = (f"{it['txid']}:0" for it in tagged if it["claims"] == transaction["settles"])
            yield height, transaction, next(gates, transaction["spends"][-1]), left


def redeems(run):
    """Each Redeem, with the lot's value."""
    return [(transaction, left) for _, transaction, left, is_redeem in repayments(run) if is_redeem]


def ticket_of(gate):
    return gate.split(":")[0] + ":1"


def receipts(run):
    """Every output to a receipt's script, with the key that owns it."""
    return {f"{it['txid']}:{vout}": run.by_receipt[output["script_pubkey"]]
            for _, it in run.transactions(run.final) for vout, output in enumerate(it["outputs"])
            if output["script_pubkey"] in run.by_receipt}


def released(run):
    """A Take follows a Release that spent receipts. That was buried first."""
    owners = receipts(run)
    depth = run.params["burial_blocks"]
    for height, take, gate, _ in takes(run):
        release = run.spender.get(ticket_of(gate))
        holds = release and not owners.keys().isdisjoint(release["spends"])
        holds = holds and height - run.mined[release["txid"]] >= depth
        run.expect("released", holds, f"{take['txid']} took a lot with no buried Release")
        if take["settles"] and holds:
            keys = {owners[it] for it in release["spends"] if it in owners}
            payees = {run.by_wallet.get(it["script_pubkey"]) for it in take["outputs"]}
            holds = keys == payees and not run.params["veto_operators"]
            run.expect("released", holds, f"{take['txid']} is no prompt Take that Quay may seal")


def redeemed(run):
    """With the veto off, a Redeem spends a lot and one key's receipts, and pays that key's seat."""
    owners = receipts(run)
    for redeem, _ in redeems(run):
        keys = {owners.get(it) for it in redeem["spends"][1:]}
        payees = [{**run.by_receipt, **run.by_wallet}.get(it["script_pubkey"]) for it in redeem["outputs"]]
        holds = len(keys) == 1 and len({run.seat(it) for it in (*keys, *payees)}) == 1
        holds = holds and None not in keys and not run.params["veto_operators"]
        run.expect("redeemed", holds, f"{redeem['txid']} is no Redeem that Quay may approve")


def books(run, buried):
    """What each unspent receipt is worth, by Keelchain up to this height and what users were shown.

    A Release's price is known only if its lot was taken or awaits its Take. Otherwise its change,
    and whatever that goes into, has only an upper bound.
    """
    earned = defaultdict(dict)
    for key, _, row, payout in sights(run, "withdrawal", "paid"):
        earned[payout["txid"]][key] = row["amount"] + row["fee"]
    prices = {ticket_of(gate): value for _, _, gate, value in takes(run)}
    prices.update({redeem["spends"][0]: value for redeem, value in redeems(run)})
    for lot in run.closing["lot"].values():
        kind, fields = variant(lot["status"])
        if kind == "released":
            prices[ticket_of(fields["take_connector"])] = lot["output"]["value"]
    worth, is_exact, payments = {}, {}, set()
    for _, transaction in run.transactions(run.final[:buried + 1]):
        txid, spends = transaction["txid"], transaction["spends"]
        spent = [it for it in spends if it in worth]
        credit = sum(map(worth.pop, spent)) + sum(earned[txid].values())
        exact = all(is_exact[it] for it in spent)
        if spent and spends[0] not in spent:
            credit -= prices.get(spends[0], 0)
            exact = exact and spends[0] in prices
        run.expect("credit", credit >= 0, f"{txid} bought a lot with {-credit} units too few")
        made = [f"{txid}:{vout}" for vout, it in enumerate(transaction["outputs"])
                if it["script_pubkey"] in run.by_receipt]
        for outpoint in made[:1]:
            worth[outpoint], is_exact[outpoint] = credit, exact
        if spent and not made:
            payments.add(txid)
    run.counts["cashes"] = len(payments)
    return worth, is_exact


def credited(run):
    """In every state, credit is in the receipts that the buried chain leaves unspent, to the unit."""
    for head, rows in run.lines["state"]:
        state = tables(rows)
        worth, is_exact = books(run, state["keelchain"][None]["buried"]["height"])
        said = {outpoint: it["credit"] for (_, outpoint), it in state["receipt"].items()}
        for outpoint in worth.keys() | said.keys():
            extra = said.get(outpoint, 0) - worth.get(outpoint, 0)
            holds = outpoint in worth and (extra == 0 if is_exact[outpoint] else extra <= 0)
            run.expect("credit", holds, f"{outpoint} is off by {extra} at {head['height']}")


def conserved(run):
    """The vault gains on Quay's debts only by cheats' bonds, so a Cash pays exactly its credit."""
    opening = spare(run, run.opening, run.opening["keelchain"][None]["buried"]["height"])
    gain = spare(run, run.closing, run.closing["keelchain"][None]["buried"]["height"]) - opening
    bond = max(it["bond"] for it in run.opening["operator"].values())
    ejected = len({run.seat(key) for key, it in run.closing["operator"].items() if it["ejected"]})
    holds = any(gain == ejected * bond - bounties * bond // BOUNTIES_PER_BOND
                for bounties in range(ejected + 1))
    run.expect("conserved", holds, f"the vault gained {gain} units, with {ejected} ejected")


def burned(run):
    """Half of the least fee is burned for each request in a block, whatever its outcome."""
    most = run.founding["least_fee"] // 2
    for head, rows in run.lines["state"]:
        due = sum(min(fee, most) for block in run.quay for fee in block["fees"]
                  if block["header"]["height"] <= head["height"])
        said = tables(rows)["burned"].get(None, 0)
        run.expect("burned", said == due, f"{said} units were burned by {head['height']}, not {due}")


CHECKS = (released, redeemed, credited, conserved, burned)


def taken_with_no_release(run):
    for _, _, gate, _ in takes(run):
        return swap(run.spender, ticket_of(gate), None)


def taken_before_burial(run):
    for height, _, gate, _ in takes(run):
        release = run.spender[ticket_of(gate)]["txid"]
        return swap(run.mined, release, height - run.params["burial_blocks"] + 1)


def promptly_taken_by_a_stranger(run):
    for _, take, _, _ in takes(run):
        if take["settles"]:
            return swap(take["outputs"][0], "script_pubkey", "stranger")


def redeemed_to_a_stranger(run):
    for redeem, _ in redeems(run):
        return swap(redeem["outputs"][-1], "script_pubkey", "stranger")


def credit_outlives_its_receipt(run):
    rows = run.lines["state"][-1][1]
    for outpoint, owner in receipts(run).items():
        if outpoint in run.spender and run.is_buried(run.spender[outpoint]["txid"], run.connected_ms[-8]):
            rows.append(["receipt", [owner, outpoint], {"credit": 1}])
            return rows.pop


def credit_a_unit_more(run):
    worth, _ = books(run, run.closing["keelchain"][None]["buried"]["height"])
    for (_, outpoint), receipt in run.closing["receipt"].items():
        return swap(receipt, "credit", worth[outpoint] + 1)


def cashed_a_unit_short(run):
    account = next(iter(run.closing["account"].values()))
    return swap(account, "balance", account["balance"] - 1)


def fee_not_burned(run):
    return swap(run.quay[0], "fees", run.quay[0]["fees"] + [run.founding["least_fee"]])


SPOILERS = (
    (released, taken_with_no_release),
    (released, taken_before_burial),
    (released, promptly_taken_by_a_stranger),
    (redeemed, redeemed_to_a_stranger),
    (credited, credit_outlives_its_receipt),
    (credited, credit_a_unit_more),
    (conserved, cashed_a_unit_short),
    (burned, fee_not_burned),
)
