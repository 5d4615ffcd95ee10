"""Lenders' advances. `SPOILERS` is as in `terms`."""

from collections import Counter, defaultdict
from typing import Iterator

from .record import Run, swap, variant

MILLIONTHS_A_BLOCK = 20
# The most that all lenders advance on one block, by its confirmations.
LIMITS = {1 + nth: coins * 100_000_000 for nth, coins in enumerate((10, 30, 90, 270, 810))}


def advanced(run):
    """Each advanced deposit's last row, with every block of any branch that held the deposit."""
    for outpoint, versions in run.seen["deposit"].items():
        if (row := versions[-1][1])["advance"]:
            yield outpoint, row, row["advance"], run.homes[outpoint.split(":")[0]]


def asked_for(run):
    """An advance never changes, and is on an address that its owner asked to be fast."""
    openings = (it["sent"]["request"] for it in run.lines["submission"] if it["id"] in run.landed)
    fast = {(fields["account"], str(fields["refund_key"])) for it in openings
            if (fields := it["action"].get("bridge", {}).get("open_address_with")) and fields["fast"]}
    for outpoint, versions in run.seen["deposit"].items():
        shown, terms = [it["advance"] for _, it in versions], versions[-1][1]["terms"]
        if advance := next(filter(None, shown), None):
            stays = all(it == advance for it in shown[shown.index(advance):])
            holds = stays and terms["fast"] and (bytes(terms["account"]).hex(), str(terms["refund_key"])) in fast
            run.expect("advances", holds, f"{outpoint} has an advance that changed, or wasn't asked for")


def fees(run: Run, outpoint: str, row: dict) -> Iterator[int]:
    """Each fee that the rules allow for this advance. Away from reorgs there is one, or none if it was untimely."""
    at, burial = row["advance"]["at"], run.params["burial_blocks"]
    for mined in (it["height"] for it in run.homes[outpoint.split(":")[0]] if it["height"] <= at):
        depth = at - mined + 1
        sweep_depths = {at - it + 1 for it in run.spent_at[outpoint] if mined <= it <= at}
        if not sweep_depths or not run.orphaned.isdisjoint(range(mined, at + 1)):
            sweep_depths.add(0)
        for swept in sweep_depths:
            if depth <= burial or swept and depth <= run.params["refund_blocks"] // 3:
                blocks_saved = burial + 1 - min(depth, swept + 1)
                yield row["value"] * MILLIONTHS_A_BLOCK * blocks_saved // 1_000_000


def returned(run: Run, outpoint: str, row: dict) -> set[int]:
    """What a mint may give the depositor, after the advance and the lender's fee. Away from reorgs it is one amount."""
    kind, mint = variant(row["status"])
    rests = {mint["amount"] - row["advance"]["paid"] - it for it in fees(run, outpoint, row)} if kind == "minted" else {0}
    # A fee that leaves nothing over is the one that applied, with the Sweep that it was priced by.
    return {0} if not rests or 0 in rests else {max(0, it) for it in rests}


def plus(sums: set[int], amounts: set[int]) -> set[int]:
    return {one + other for one in sums for other in amounts}


def settled(run):
    """The advances that were priced by the Sweep that minted them: it was mined, and no reorg came near."""
    for outpoint, row, advance, homes in advanced(run):
        kind, mint = variant(row["status"])
        if kind == "minted" and len(homes) == 1 and run.mined[mint["sweep"]] <= advance["at"]:
            if run.orphaned.isdisjoint(range(homes[0]["height"], advance["at"] + 1)):
                yield outpoint, row, mint


def priced(run):
    """An advance is on a deposit 1 to 6 deep or swept late, and costs 20 millionths for each block that it saves."""
    for outpoint, row, advance, _ in advanced(run):
        holds = any(0 < advance["paid"] < row["value"] - it for it in fees(run, outpoint, row))
        run.expect("advances", holds, f"{outpoint} was advanced too early, too late or for too much")
    for outpoint, row, mint in settled(run):
        extra = mint["amount"] - row["advance"]["paid"] - min(fees(run, outpoint, row), default=0)
        run.expect("advance's price", extra == 0, f"the advance on {outpoint} cost {extra} too much")


def within_limits(run):
    """Lenders together keep to each block's limit. A deposit that a reorg moved counts for no block."""
    by_block = defaultdict(Counter)
    for _, _, advance, homes in advanced(run):
        for home in homes if len(homes) == 1 else ():
            by_block[home["height"], id(home)][advance["at"] - home["height"] + 1] += advance["paid"]
    for (height, _), paid in by_block.items():
        for depth, limit in LIMITS.items():
            total = sum(units for at, units in paid.items() if at <= depth)
            run.expect("limits", total <= limit, f"{total} units were advanced on block {height}, {depth} deep")


def lost(run):
    """Each advance whose deposit a reorg took for good, with the height at which that reorg ended."""
    for outpoint, _, advance, homes in advanced(run):
        if homes and outpoint.split(":")[0] not in run.mined:
            yield advance, run.tip(homes[-1]["disconnected_ms"]) + 1


def stops_at_a_loss(run):
    """A lender lends no more once a reorg has cost it an advance."""
    last = Counter()
    for _, _, advance, _ in advanced(run):
        last[advance["lender"]] = max(last[advance["lender"]], advance["at"])
    for advance, height in lost(run):
        at = last[advance["lender"]]
        run.expect("stops", at <= height, f"{advance['lender']} lent at {at}, after a loss at {height}")


def repaid(run):
    """A lender gains its mints, less what it paid and Quay's fees. The record doesn't say whose each offer was."""
    gains, least_fee = Counter(), run.founding["least_fee"]
    fees = {id: least_fee * max(1, count) for block in run.quay
            for id, count in zip(block["requests"], block["offered"])}
    offers_fees = sum(fees.get(it["id"], 0) for it in run.lines["outcome"])
    returns = defaultdict(lambda: {0})
    for outpoint, row, advance, _ in advanced(run):
        kind, mint = variant(row["status"])
        gains[advance["lender"]] += (mint["amount"] if kind == "minted" else 0) - advance["paid"]
        returns[advance["lender"]] = plus(returns[advance["lender"]], returned(run, outpoint, row))
    for lender, gain in gains.items():
        before, after = (it[lender]["balance"] for it in (run.opening["account"], run.closing["account"]))
        left = before + gain - after
        spent = min((left - it for it in returns[lender] if it < left and (left - it) % least_fee == 0), default=0)
        offers_fees -= spent
        holds = spent > 0 and offers_fees >= 0
        run.expect("repaid", holds, f"lender {lender} is off by {left}")


CHECKS = (asked_for, priced, within_limits, stops_at_a_loss, repaid)


def unasked(run):
    for _, row, _, _ in advanced(run):
        return swap(row, "terms", {**row["terms"], "refund_key": "thief"})


def a_unit_dearer(run):
    for _, row, _ in settled(run):
        return swap(row["advance"], "paid", row["advance"]["paid"] - 1)


def over_the_limit(run):
    for _, _, advance, homes in advanced(run):
        if len(homes) == 1 and (limit := LIMITS.get(advance["at"] - homes[0]["height"] + 1)):
            return swap(advance, "paid", limit + 1)


def lent_after_a_loss(run):
    for advance, height in lost(run):
        return swap(advance, "at", height + 1)


def repaid_a_unit_short(run):
    for _, _, advance, _ in advanced(run):
        account = run.closing["account"][advance["lender"]]
        if any(len(returned(run, *it[:2])) > 1 for it in advanced(run)):
            return print("no lender's balance is spoilt, since a reorg left a returned fee in doubt")
        return swap(account, "balance", account["balance"] - 1)


SPOILERS = (
    (asked_for, unasked),
    (priced, a_unit_dearer),
    (within_limits, over_the_limit),
    (stops_at_a_loss, lent_after_a_loss),
    (repaid, repaid_a_unit_short),
)
