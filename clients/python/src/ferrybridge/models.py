"""What the service takes and gives. Its `/openapi.json` describes every field."""

from collections.abc import Iterable
from dataclasses import dataclass, field, fields
from typing import Any, Literal

Json = dict[str, Any]
PayoutState = Literal[
    "pending", "held", "accepted", "paid", "failed", "returned", "partly_returned", "unknown", "stopped"
]
Stage = Literal["waiting", "sent", "mined", "reclaimable", "reclaiming", "stalled"]
Cause = Literal["transfer", "advance", "mint", "withdrawal", "reclaim", "fee", "adjustment"]
DepositState = Literal[
    "seen",
    "confirming",
    "held",
    "credited",
    "dropped",
    "too_small",
    "too_large",
    "refundable",
    "refunding",
    "refunded",
    "lost",
]
InvoiceState = Literal["new", "seen", "paid", "overpaid", "underpaid", "late", "expired"]
Ledger = Literal["quay", "keelchain"]
Leg = Literal["payment", "lock", "unlock", "return"]
LockState = Literal["open", "overdue", "unlocked", "returned"]


def known_fields(model: Any, answer: Json) -> Json:
    """Leaves out what a newer service has added."""
    return {it.name: answer[it.name] for it in fields(model) if it.name in answer}


@dataclass(frozen=True)
class Condition:
    """The SHA-256 of a lock's secret, in hex, and its timeout: a date in Unix time, or a Keelchain block."""

    hash: str
    timeout_s: int | None = None
    timeout_height: int | None = None


@dataclass(frozen=True)
class Share:
    """One payee's part of an order that pays many."""

    to: str
    amount: int
    memo: str | None = None
    reference: str | None = None


@dataclass(frozen=True)
class Order:
    """A payment of `amount` units to a payee on either ledger, or to an invoice. Fees come on top."""

    to: str
    amount: int
    memo: str | None = None
    fee_max: int | None = None
    reference: str | None = None
    no_deadline: bool = False
    lock: Condition | None = None
    shares: tuple[Share, ...] = ()

    @classmethod
    def to_many(cls, shares: Iterable[Share], *, reference: str | None = None) -> "Order":
        """One request that pays up to 1,000 payees on Quay, all or none."""
        listed = tuple(shares)
        return cls("", sum(share.amount for share in listed), reference=reference, shares=listed)

    @classmethod
    def from_json(cls, answer: Json) -> "Order":
        lock = answer.get("lock") and Condition(**known_fields(Condition, answer["lock"]))
        shares = tuple(Share(**known_fields(Share, share)) for share in answer.get("shares", ()))
        return cls(**known_fields(cls, answer | {"lock": lock, "shares": shares}))


@dataclass(frozen=True)
class Lock:
    """A lock from or to the account. Credit its coins only from the feed."""

    id: str
    payer: str
    payee: str
    amount: int
    memo: str | None
    condition: Condition
    state: LockState
    secret: str | None

    @classmethod
    def from_json(cls, answer: Json) -> "Lock":
        condition = Condition(**known_fields(Condition, answer["condition"]))
        return cls(**known_fields(cls, answer | {"condition": condition}))


@dataclass(frozen=True)
class Swap:
    """A swap of the account's own coins between the ledgers. Credit its coins on Quay only from the feed."""

    key: str
    order: Json
    lock: str | None
    state: str | None
    keelchain_amount: int | None


@dataclass(frozen=True)
class Part:
    """One of a payout's withdrawals. Its `txid` can be replaced until it is `paid`."""

    withdrawal: int
    state: PayoutState
    txid: str | None
    stage: Stage | None = None
    depth: int | None = None
    reclaim_height: int | None = None


@dataclass(frozen=True)
class Payout:
    """An order, and how far it has come."""

    key: str
    order: Order
    state: PayoutState
    reason: str | None
    created_ms: int
    request: str | None
    height: int | None
    parts: tuple[Part, ...]
    overdue: bool = False
    reclaims: bool = False
    secret: str | None = None

    @classmethod
    def from_json(cls, answer: Json) -> "Payout":
        order = Order.from_json(answer["order"])
        parts = tuple(Part(**known_fields(Part, it)) for it in answer["parts"])
        return cls(**known_fields(cls, answer | {"order": order, "parts": parts}))


@dataclass(frozen=True)
class Entry:
    """One final change of the balance. A debit's `change` is negative, and includes its `fee`."""

    number: int
    height: int
    time_ms: int
    cause: Cause
    change: int
    balance: int
    fee: int
    id: str | None
    request: str | None
    address: str | None
    memo: str | None
    reference: str | None
    payout: str | None
    proven: bool
    invoice: str | None = None
    leg: Leg | None = None
    source: str | None = None

    @classmethod
    def from_json(cls, answer: Json) -> "Entry":
        return cls(**known_fields(cls, answer))


@dataclass(frozen=True)
class Deposit:
    """A payment on Keelchain that is under way. Nothing here is final: credit it only from the feed."""

    id: str
    address: str
    value: int
    reference: str | None
    invoice: str | None
    state: DepositState
    depth: int | None
    expected_credit: int | None
    overdue: bool
    refund_height: int | None
    refund_txid: str | None

    @classmethod
    def from_json(cls, answer: Json) -> "Deposit":
        return cls(**known_fields(cls, answer))


@dataclass(frozen=True)
class DepositRefund:
    """If it has a `psbt`, have the refund descriptor's wallet sign that, and give it to `send_refund`."""

    deposit: Deposit
    psbt: str | None


@dataclass(frozen=True)
class Payment:
    """A transfer or a deposit that is meant for an invoice."""

    id: str
    ledger: Ledger
    value: int
    state: DepositState
    depth: int | None
    late: bool | None
    entry: int | None
    payer: str | None


@dataclass(frozen=True)
class Invoice:
    """A request for one payment, and what has come of it."""

    id: str
    key: str
    reference: str | None
    amount: int
    expiry_s: int
    fast: bool
    state: InvoiceState
    received: int
    due: int
    payments: tuple[Payment, ...]
    quay_link: str
    refund_key: str

    @classmethod
    def from_json(cls, answer: Json) -> "Invoice":
        payments = tuple(Payment(**known_fields(Payment, payment)) for payment in answer["payments"])
        return cls(**known_fields(cls, answer | {"payments": payments}))


@dataclass(frozen=True)
class Created:
    """An invoice, with the page to send its payer to."""

    invoice: Invoice
    checkout_url: str


@dataclass(frozen=True)
class InvoiceLink:
    """One link that pays an invoice on either ledger."""

    link: str
    address: str | None
    warnings: list[str]


@dataclass(frozen=True)
class Quote:
    """What a payout would cost on top of its amount, and how long it would take."""

    fee: int
    fee_at_most: int
    would_be_held: bool
    expected_blocks: int | None
    warnings: list[str]


@dataclass(frozen=True)
class Statement:
    """A period's entries. `ferry wallet verify` checks `document`, saved as JSON."""

    account: str
    from_ms: int
    to_ms: int
    is_whole: bool
    opening_balance: int
    credits: int
    debits: int
    closing_balance: int
    entries: tuple[Entry, ...] = field(repr=False)
    document: Json = field(repr=False)

    @classmethod
    def from_json(cls, answer: Json) -> "Statement":
        entries = tuple(map(Entry.from_json, answer["entries"]))
        return cls(**known_fields(cls, answer | {"entries": entries, "document": answer}))


@dataclass(frozen=True)
class Status:
    """The account and the service at a glance."""

    account: str
    balance: int
    height: int
    time_ms: int
    payouts: dict[PayoutState, int]
    problems: list[str]
