"""What the service takes and gives. Its `/openapi.json` describes every field."""

from dataclasses import dataclass, field, fields
from typing import Any, Literal

Json = dict[str, Any]
PayoutState = Literal["pending", "accepted", "paid", "failed", "returned", "partly_returned", "unknown", "stopped"]
Cause = Literal["transfer", "advance", "mint", "withdrawal", "reclaim", "fee", "adjustment"]
StrayReason = Literal["too_small", "too_large", "timed_out"]


def known_fields(model: Any, answer: Json) -> Json:
    """Leaves out what a newer service has added."""
    return {it.name: answer[it.name] for it in fields(model) if it.name in answer}


@dataclass(frozen=True)
class Order:
    """A payment of `amount` units to a Quay account or a Keelchain address. Fees come on top."""

    to: str
    amount: int
    memo: str | None = None
    fee_max: int | None = None
    reference: str | None = None


@dataclass(frozen=True)
class Part:
    """One of a payout's withdrawals."""

    withdrawal: int
    state: PayoutState
    txid: str | None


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

    @classmethod
    def from_json(cls, answer: Json) -> "Payout":
        order = Order(**known_fields(Order, answer["order"]))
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

    @classmethod
    def from_json(cls, answer: Json) -> "Entry":
        return cls(**known_fields(cls, answer))


@dataclass(frozen=True)
class Stray:
    """A payment to a customer's address that will not be minted. Only `refund_key` can take it back."""

    id: str
    value: int
    reference: str | None
    reason: StrayReason
    refund_height: int
    refund_key: str
    descriptor: str
    number: int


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
