"""Small records that the checks must not excuse. `scripts/check` runs them."""

import unittest
from collections import Counter, defaultdict

from . import advances, promises, terms
from .record import Run

BLOCK_MS = 1_000


def transaction(txid, spends, script, value):
    return {"txid": txid, "spends": spends, "outputs": [{"script_pubkey": script, "value": value}]}


def block(height, transactions=()):
    return {"height": height, "connected_ms": height * BLOCK_MS, "transactions": list(transactions)}


def blank():
    """Two operators with 10 units each, and 20 empty blocks."""
    run = Run.__new__(Run)
    run.lines, run.broken, run.counts = defaultdict(list), defaultdict(list), Counter()
    run.founding, run.by_wallet, run.by_receipt = {"sequencers": 4}, {"first": 0, "second": 1}, {}
    run.final = [block(0, (transaction(it, [], it, 10) for it in run.by_wallet))]
    run.final += map(block, range(1, 21))
    run.blocks, run.connected_ms = run.final, [it["connected_ms"] for it in run.final]
    run.seen, run.deposits, run.confirmed = defaultdict(dict), {}, {}
    run.withdrawals, run.paid, run.parts, run.harbours = [], {}, {}, set()
    run.opening, run.closing = defaultdict(dict), defaultdict(dict)
    return run


def late(amounts, outages=()):
    """The first withdrawal is paid after 13 blocks, and the others at once."""
    run = blank()
    for script, amount in enumerate(amounts):
        run.withdrawals.append(({"ended_ms": BLOCK_MS}, {"script": script, "amount": amount, "fee_max": 0}))
        run.paid[script], run.parts[script] = [(2 if script else 14, amount)], []
    run.lines["fault"] = [{"kind": "Pause", "role": "operator", "victims": [victim],
                           "from_ms": first * BLOCK_MS, "until_ms": last * BLOCK_MS}
                          for victim, first, last in outages]
    promises.never_lost(run)
    return bool(run.broken)


def broken_by_cancel(account: str, outcome: str, sent_at: int, shown_at: int) -> set:
    """The checks that fail if a withdrawal of block 1 is shown as reclaimed before its timeout."""
    run = blank()
    run.params = {"reclaim_blocks": 18}
    row = {"account": "owner", "script": 0, "amount": 1, "fee": 0, "requested": 1,
           "reclaim": "on_quay", "status": {"reclaimed": shown_at}}
    run.seen["withdrawal"][7], run.parts[0] = [(shown_at * BLOCK_MS, row)], [row]
    run.withdrawals = [({"ended_ms": BLOCK_MS}, {"script": 0, "amount": 1, "fee_max": 0})]
    request = {"account": account, "action": {"bridge": {"cancel": {"withdrawal": 7}}}}
    answer = {"Confirmed": {"outcome": {outcome: {}}}}
    run.confirmed[0] = {"request": request, "answer": answer, "due_ms": sent_at * BLOCK_MS}
    terms.final_states(run)
    promises.never_lost(run)
    return set(run.broken)


class Excuses(unittest.TestCase):
    def test_a_quay_commitment_must_name_the_block_that_clients_saw(self) -> None:
        for digest, is_broken in (("ab" * 32, False), ("cd" * 32, True)):
            run = blank()
            run.quay = [{"header": {"height": 18, "parent": "ab" * 32}}]
            script = f"{promises.QUAY_COMMITMENT}{17:016x}{digest}"
            run.blocks[1]["transactions"].append(transaction("commitment", [], script, 0))
            promises.committed(run)
            self.assertEqual((bool(run.broken), run.counts[5]), (is_broken, 1))

    def test_only_its_owners_accepted_cancel_returns_a_withdrawal_early(self) -> None:
        self.assertEqual(broken_by_cancel("owner", "accepted", 2, 3), set())
        self.assertEqual(broken_by_cancel("owner", "refused", 2, 3), {"final", 3})
        self.assertEqual(broken_by_cancel("stranger", "accepted", 2, 3), {"final", 3})
        self.assertEqual(broken_by_cancel("owner", "accepted", 4, 3), {"final"})

    def test_a_cancel_after_the_deadline_excuses_no_lateness(self) -> None:
        self.assertEqual(broken_by_cancel("owner", "accepted", 13, 14), {3})

    def test_a_late_withdrawal_is_judged_by_its_own_amount(self):
        self.assertTrue(late([1, 50]))
        self.assertFalse(late([50, 1]))

    def test_operators_that_pause_in_turn_excuse_nothing(self):
        self.assertTrue(late([1], [(0, 2, 4), (1, 5, 7)]))
        self.assertFalse(late([1], [(0, 2, 4), (1, 3, 7)]))

    def test_an_unanswered_transfer_moves_no_more_than_its_amount(self):
        for payer, payee, is_broken in [(94, 5, False), (99, 0, False), (93, 5, True), (94, 6, True)]:
            run = blank()
            request = {"account": "payer", "fee": 1, "action": {"transfer": {"to": "payee", "amount": 5}}}
            run.lines["submission"], run.landed = [{"id": 0, "sent": {"request": request}}], {0}
            run.opening["account"] = {"payer": {"balance": 100}}
            run.closing["account"] = {"payer": {"balance": payer}, "payee": {"balance": payee}}
            promises.balances(run)
            self.assertEqual(bool(run.broken), is_broken)

    def test_a_theft_counts_though_a_reorg_undid_it(self):
        run = blank()
        run.opening["lot"] = {0: {"output": {"outpoint": "lot:0", "value": 7}}}
        orphan = block(3, [transaction("take", ["lot:0"], "first", 7)])
        run.blocks = [*run.final[:3], orphan, *run.final[3:]]
        promises.earned(run)
        self.assertEqual(run.broken, {4: ["take overpays operator 0"]})

    def test_a_read_that_failed_under_load_is_not_taken_for_a_refusal(self):
        run = blank()
        run.quay = [{"header": {"time_ms": it}} for it in run.connected_ms]
        shed = {"due_ms": 5_000, "ended_ms": 5_001, "answer": {"Rejected": {"overloaded": {"retry_seconds": 1}}}}
        run.lines["submission"], run.lines["end"] = [{"sent": shed}], [20_000]
        run.lines["read"] = [{"sent_ms": 5_000, "ended_ms": 5_010, "proof": nth > 0} for nth in range(100)]
        terms.all_answered(run)
        self.assertTrue(run.broken, "the read was excused")

        run.broken.clear()
        run.lines["read"][0]["is_shed"] = True
        terms.all_answered(run)
        self.assertFalse(run.broken, "a heavy reader may be refused")

    def test_a_lag_excuses_no_room_only_once_it_has_lasted_4_seconds(self):
        for lasted_ms, reached, is_broken in [(3_999, 9, True), (4_000, 9, False), (4_000, None, True)]:
            run = blank()
            run.founding, run.params = {"lanes": 32}, {"lot_max": 1_000}
            run.quay = [{"header": {"time_ms": at_ms}, "tip": tip, "reached": reached, "is_partial": False}
                        for tip, at_ms in [(1, 10_000), (2, 10_000 + lasted_ms)]]
            request = {"action": {"bridge": {"withdraw": {"amount": 1}}}}
            sent = {"due_ms": 15_000, "ended_ms": 15_001, "answer": terms.NO_ROOM, "request": request}
            run.lines["submission"] = [{"id": 0, "sent": sent}]
            terms.had_no_room(run)
            self.assertEqual(bool(run.broken), is_broken)

    def test_reports_excuse_no_room_only_if_no_sound_operator_has_enough(self) -> None:
        for richest, victim, left_at, is_broken in [(5, 0, None, True), (4, 0, None, False),
                                                    (5, 1, None, False), (5, 0, 3, False)]:
            run = blank()
            run.founding, run.params = {"lanes": 32}, {"lot_max": 1_000}
            run.quay = [{"header": {"time_ms": 10_000}, "tip": 10, "reached": None, "is_partial": False,
                         "floats": [["poor", 0], ["rich", richest]]}]
            run.closing["operator"] = {0: {"account": "poor", "left_at": None, "ejected": False},
                                       1: {"account": "rich", "left_at": left_at, "ejected": False}}
            run.lines["fault"] = [{"role": "operator", "victims": [victim], "kind": "Pause",
                                   "from_ms": 0, "until_ms": None}]
            request = {"action": {"bridge": {"withdraw": {"amount": 5}}}}
            sent = {"due_ms": 15_000, "ended_ms": 15_001, "answer": terms.NO_ROOM, "request": request}
            run.lines["submission"] = [{"id": 0, "sent": sent}]
            terms.had_no_room(run)
            self.assertEqual(bool(run.broken), is_broken, (richest, victim, left_at))

    def test_a_sweep_has_no_empty_output_but_its_commitment(self):
        commitment, anchor = ({"script_pubkey": it, "value": 0} for it in ("6a20" + "00" * 32, "51024e73"))
        for empty, is_broken in [([commitment], False), ([], True), ([anchor], True), ([anchor, commitment], True)]:
            run, sweep = blank(), transaction("sweep", ["deposit:0"], "lot", 7)
            sweep["outputs"] += empty
            run.deposits, run.refunds, run.final[3] = {"deposit:0": {}}, set(), block(3, [sweep])
            terms.sweeps_commit(run)
            self.assertEqual(bool(run.broken), is_broken)

    def test_a_mint_returns_to_the_depositor_just_what_is_over_the_advance_and_the_lenders_fee(self) -> None:
        minted, paid, fee = 999_000, 998_000, 120
        for off_by in (-1, 0, 1):
            run = blank()
            run.params, run.mined = {"burial_blocks": 6}, {"deposit": 3, "sweep": 5}
            run.homes, run.spent_at, run.orphaned = {"deposit": [block(3)]}, {"deposit:0": {5}}, set()
            row = {"value": 1_000_000, "advance": {"at": 3, "paid": paid}, "terms": {"account": [7]},
                   "status": {"minted": {"amount": minted, "sweep": "sweep"}}}
            run.seen["deposit"]["deposit:0"], run.deposits, run.landed = [(0, row)], {"deposit:0": {}}, {}
            run.closing["account"] = {"07": {"balance": minted - fee + off_by}}
            promises.balances(run)
            self.assertEqual(bool(run.broken), off_by != 0)

            run.broken.clear()
            row["advance"]["lender"], run.founding = "lender", {"least_fee": 10}
            run.quay, run.lines["outcome"] = [{"requests": [0], "offered": [1]}], [{"id": 0}]
            run.opening["account"]["lender"] = {"balance": paid + 10}
            run.closing["account"]["lender"] = {"balance": paid + fee + off_by}
            advances.repaid(run)
            self.assertEqual(bool(run.broken), off_by != 0)

    def test_an_advance_is_priced_by_the_blocks_left_until_its_mint(self) -> None:
        for at, swept, fees in [(3, 4, [120]), (5, 4, [80]), (5, 9, [120]), (9, 10, []), (11, 10, [80]), (19, 18, [])]:
            run = blank()
            run.params = {"burial_blocks": 6, "refund_blocks": 48}
            run.homes, run.spent_at, run.orphaned = {"deposit": [block(3)]}, {"deposit:0": {swept}}, set()
            row = {"value": 1_000_000, "advance": {"at": at}}
            self.assertEqual(list(advances.fees(run, "deposit:0", row)), fees)

    def test_an_operator_refunds_only_its_own_deposit_after_the_timeout(self) -> None:
        for height, payee, users, is_refund in [(13, "first", {}, True), (12, "first", {}, False),
                                                (13, "thief", {}, False), (13, "first", {"deposit:0": {}}, False)]:
            run = blank()
            run.params, run.homes, run.deposits = {"refund_blocks": 10}, {"deposit": [block(3)]}, users
            run.seen["deposit"]["deposit:0"] = []
            run.final[height] = block(height, [transaction("refund", ["deposit:0"], payee, 7)])
            self.assertEqual(bool(run.operators_refunds()), is_refund)

    def test_a_lender_pays_one_fee_for_each_deposit_that_it_offers_for(self):
        for fees, is_broken in [(2, False), (3, True)]:
            run = blank()
            run.founding, run.homes = {"least_fee": 10}, defaultdict(list)
            run.params = {"burial_blocks": 6}
            run.quay, run.lines["outcome"] = [{"requests": [0], "fees": [10 * fees], "offered": [2]}], [{"id": 0}]
            row = {"advance": {"lender": "lender", "paid": 90, "at": 3}, "status": {"minted": {"amount": 90}}}
            run.seen["deposit"]["deposit:0"] = [(0, row)]
            run.opening["account"] = {"lender": {"balance": 100}}
            run.closing["account"] = {"lender": {"balance": 100 - 10 * fees}}
            advances.repaid(run)
            self.assertEqual(bool(run.broken), is_broken)


class Outages(unittest.TestCase):
    def test_only_an_outage_of_keelchain_that_has_lasted_excuses_no_room_and_only_just_after(self):
        cases = [(8_000, 3_999, False), (8_000, 4_000, True), (8_000, 12_000, True), (8_000, 12_001, False),
                 (3_999, 5_000, False), (None, 3_999, False), (None, 60_000, True)]
        for until_ms, refused_ms, is_excused in cases:
            for victim in (0, 1):
                run = blank()
                run.lines["fault"] = [{"role": "keelchain", "victims": [victim], "kind": "Pause",
                                       "from_ms": 0, "until_ms": until_ms}]
                sent = {"due_ms": refused_ms, "ended_ms": refused_ms}
                self.assertEqual(terms.was_blind(run, sent), is_excused and victim == 0, (until_ms, refused_ms))
