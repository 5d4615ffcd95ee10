"""A run's record, as `dump_record` prints it, with the indexes that the checks share."""

import bisect
import json
import sys
from collections import Counter, defaultdict

ANCHOR = "51024e73"
OP_RETURN = "6a"
ENDINGS = ("minted", "refunded", "lost", "paid", "reclaimed")


def variant(value):
    """The name and fields of an enum, as serde writes one."""
    return (value, None) if isinstance(value, str) else next(iter(value.items()))


def has_ended(row):
    return variant(row["status"])[0] in ENDINGS


def is_commitment(output):
    """Whether it holds nothing but a hash."""
    script = output["script_pubkey"]
    return output["value"] == 0 and script.startswith(f"{OP_RETURN}20") and len(script) == 68


def swap(holder, key, value):
    """Makes one change, and returns what undoes it. A spoiler with nothing to spoil returns None."""
    old, holder[key] = holder[key], value
    return lambda: holder.__setitem__(key, old)


def tables(rows):
    found = defaultdict(dict)
    for table, key, value in filter(None, rows):
        found[table][tuple(key) if isinstance(key, list) else key] = value
    return found


class Run:
    """The record, indexed."""

    def __init__(self, lines):
        self.lines, self.broken, self.counts = lines, defaultdict(list), Counter()
        self.founding = lines["founding"][0]
        self.params, self.opening = self.founding["params"], tables(self.founding["rows"])
        self.blocks = lines["keelchain"]
        self.connected_ms = [block["connected_ms"] for block in self.blocks]
        self.final = [block for block in self.blocks if block["disconnected_ms"] is None]
        self.orphaned = {block["height"] for block in self.blocks if block["disconnected_ms"]}
        self.homes, self.spender, self.paid = defaultdict(list), {}, defaultdict(list)
        self.mined, self.spent_at = {}, defaultdict(set)
        for block in self.blocks:
            for transaction in block["transactions"]:
                self.homes[transaction["txid"]].append(block)
                for outpoint in transaction["spends"]:
                    self.spent_at[outpoint].add(block["height"])
        for height, transaction in self.transactions(self.final):
            self.mined[transaction["txid"]] = height
            self.spender.update(dict.fromkeys(transaction["spends"], transaction))
            for output in transaction["outputs"]:
                self.paid[output["script_pubkey"]].append((height, output["value"]))
        self.deposits = {it["coin"]["outpoint"]: it for it in lines["deposit"]}
        self.refunds = set(lines["refund"])
        self.confirmed = {}
        for entry in sorted(lines["submission"], key=lambda it: it["sent"]["ended_ms"]):
            if "Confirmed" in entry["sent"]["answer"]:
                self.confirmed.setdefault(entry["id"], entry["sent"])
        self.withdrawals = [
            (sent, fields) for sent, kind, fields in self.accepted() if kind == "withdraw"
        ]
        self.index_rows()
        self.closing = tables(lines["state"][-1][1])
        rosters = list(filter(None, self.closing["roster"].values()))
        operators = [it for roster in rosters for it in roster["operators"]]
        self.harbours = {it["harbour"] for it in rosters}
        self.by_wallet = {it["wallet"]: it["id"] for it in operators}
        self.by_receipt = {it["receipt"]: it["id"] for it in operators}
        self.refunds |= self.operators_refunds()
        self.quay = [block for blocks in lines["quay"] for block in blocks]
        self.landed = Counter(it for block in self.quay for it in block["requests"])

    def operators_refunds(self) -> set:
        """No client records these: they take operators' own deposits, once timed out, to an operator's wallet."""
        own = self.seen["deposit"].keys() - self.deposits.keys()

        def is_due(outpoint: str, height: int) -> bool:
            return outpoint in own and any(height - it["height"] >= self.params["refund_blocks"]
                                           for it in self.homes[outpoint.split(":")[0]])

        return {it["txid"] for height, it in self.transactions(self.blocks)
                if it["spends"] and all(is_due(outpoint, height) for outpoint in it["spends"])
                and all(output["script_pubkey"] in self.by_wallet for output in it["outputs"])}

    def seat(self, operator):
        """The last key of an operator that may have rotated."""
        heir = self.closing["operator"].get(operator, {}).get("rotated_to")
        return operator if heir is None else self.seat(heir)

    def index_rows(self):
        """Every version of a deposit's or withdrawal's row that a client saw, oldest first."""
        sights = [(it["proof"]["height"], it["ended_ms"], it["rows"])
                  for it in self.lines["read"] if it["proof"]]
        sights += [(head["height"], head["time_ms"], rows) for head, rows in self.lines["state"]]
        # The archive has the rows that left the state unread. The audit holds it to Quay's peaks.
        shown = {tuple(row[:2]) for _, _, rows in sights for row in rows
                 if row and row[0] in ("deposit", "withdrawal") and row[2] and has_ended(row[2])}
        # A crossing that the closing state has as open may end in a later block.
        shown |= {tuple(row[:2]) for row in self.lines["state"][-1][1] if row and row[0] in ("deposit", "withdrawal")}
        self.unread = [row for leaves in self.lines["finished"] for row in leaves if tuple(row[:2]) not in shown]
        sights.append((*max(sight[:2] for sight in sights), self.unread))
        self.seen = defaultdict(lambda: defaultdict(list))
        for _, at_ms, rows in sorted(sights, key=lambda sight: sight[:2]):
            for table, key, value in filter(None, rows):
                if value and table in ("deposit", "withdrawal"):
                    self.seen[table][key].append((at_ms, value))
        self.parts = defaultdict(list)
        for versions in self.seen["withdrawal"].values():
            self.parts[versions[-1][1]["script"]].append(versions[-1][1])

    @staticmethod
    def transactions(blocks):
        return ((block["height"], it) for block in blocks for it in block["transactions"])

    def accepted(self):
        for sent in self.confirmed.values():
            if "accepted" in sent["answer"]["Confirmed"]["outcome"]:
                kind, fields = variant(sent["request"]["action"])
                yield (sent, *(variant(fields) if kind == "bridge" else (kind, fields)))

    def cancels(self) -> dict:
        """The request that cancelled each withdrawal, by its account and the withdrawal's id."""
        return {(sent["request"]["account"], fields["withdrawal"]): sent
                for sent, kind, fields in self.accepted() if kind == "cancel"}

    def tip(self, at_ms):
        """The greatest height reached by then. A reorg always ends higher than it began."""
        count = bisect.bisect_right(self.connected_ms, at_ms)
        return max(block["height"] for block in self.blocks[max(0, count - 8):count])

    def is_buried(self, txid, at_ms):
        depth = self.tip(at_ms) - self.mined.get(txid, 1 << 32) + 1
        return depth >= self.params["burial_blocks"]

    def expect(self, promise, holds, text):
        self.counts[promise] += 1
        if not holds:
            self.broken[promise].append(text)

    def vault(self, blocks):
        """Yields each transaction with the vault coins that it spends, and the vault after it."""
        coins = {it["output"]["outpoint"]: it["output"]["value"]
                 for it in self.opening["lot"].values()}
        outside = {ANCHOR, *self.by_wallet, *(it["script"] for _, it in self.withdrawals)}
        # No client pays an operator's fare or bond, so only Quay's rows name those.
        deposits = self.deposits.keys() | self.seen["deposit"].keys()
        for height, transaction in self.transactions(blocks):
            spends, txid = transaction["spends"], transaction["txid"]
            taken = sum(coins.pop(outpoint, 0) for outpoint in spends)
            scripts = [output["script_pubkey"] for output in transaction["outputs"]]
            is_sweep = not deposits.isdisjoint(spends) and txid not in self.refunds
            kept = 0
            for vout, output in enumerate(transaction["outputs"]):
                is_kept = is_sweep or taken and scripts[vout] in self.harbours
                if is_kept and scripts[vout] not in outside and not scripts[vout].startswith(OP_RETURN):
                    coins[f"{txid}:{vout}"] = output["value"]
                    kept += output["value"]
            yield height, transaction, taken - kept, coins


def load(stream):
    lines, rows = defaultdict(list), []
    for kind, value in map(json.loads, stream):
        if kind == "snapshot":
            head, rows = value, []
        elif kind == "chunk":
            rows += value["rows"]
            if value["last"]:
                lines["state"].append((head, rows))
        else:
            lines[kind].append(value)
    if not (lines["state"] and lines["keelchain"]):
        sys.exit("the record is incomplete")
    if lines["clock_step"]:
        sys.exit("the wall clock was stepped, so Quay's own times can't be set against the record's")
    return lines
