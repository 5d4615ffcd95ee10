"""One method for each thing that the service does."""

import json
import math
import ssl
import time
import warnings
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import asdict
from datetime import date
from typing import TypeVar
from urllib.parse import quote as escape

from .errors import ServiceError
from .models import (
    Created,
    Deposit,
    DepositRefund,
    DepositState,
    Entry,
    Invoice,
    InvoiceLink,
    InvoiceState,
    Json,
    Lock,
    Order,
    Payout,
    PayoutState,
    Quote,
    Statement,
    Status,
    Swap,
    known_fields,
)
from .transport import Transport

_ITEMS_A_CALL = 1_000
# The service takes a body of 1 MiB.
_BYTES_A_CALL = 1_000_000
_WAIT_S = 30
_POLL_S = 0.5

_Item = TypeVar("_Item")


class Client:
    """A client of one `ferry wallet serve`. Any number of threads may share it.

    While the service is down, a call is repeated for `patience_s` seconds.
    """

    def __init__(
        self, url: str, token: str, *, patience_s: float = 60, tls: ssl.SSLContext | None = None
    ) -> None:
        self._call = Transport(url, token, patience_s, tls).call

    def status(self) -> Status:
        """The balance, the payouts under way, and anything that needs attention."""
        return Status(**known_fields(Status, self._call("/v1/status")))

    def address(self, reference: str, *, fast: bool = False) -> str:
        """A customer's deposit address. Ask each time that you show it: it changes with the operators."""
        return self.addresses([reference], fast=fast)[reference]

    def addresses(self, references: Iterable[str], *, fast: bool = False) -> dict[str, str]:
        """The deposit address of each of any number of customers. It warns if a deposit would wait."""
        found: dict[str, str] = {}
        for some in _in_calls(references):
            answer = self._call("/v1/addresses", body={"references": some, "fast": fast})
            found.update(zip(some, answer["addresses"]))
            for warning in answer.get("warnings", ()):
                warnings.warn(warning, stacklevel=2)
        return found

    def quay_address(self, reference: str) -> str:
        """A customer's standing address on Quay."""
        return self.quay_addresses([reference])[reference]

    def quay_addresses(self, references: Iterable[str]) -> dict[str, str]:
        """The same for any number of customers."""
        found: dict[str, str] = {}
        for some in _in_calls(references):
            found.update(zip(some, self._call("/v1/addresses", body={"references": some})["quay_addresses"]))
        return found

    def deposits(self, *, reference: str | None = None, state: DepositState | None = None) -> Iterator[Deposit]:
        """The deposits that are under way or need a refund, and those that ended in the last day."""
        query = {"reference": reference, "state": state}
        return map(Deposit.from_json, self._list("deposits", query, "id"))

    def deposit(self, deposit_id: str) -> Deposit | None:
        """One of those, by its outpoint."""
        answer = self._find(_path("deposits", deposit_id))
        return Deposit.from_json(answer) if answer else None

    def refund_deposit(self, deposit_id: str, to: str, *, fee_rate: int | None = None) -> DepositRefund:
        """Refunds a deposit that won't be minted, as soon as it has timed out."""
        answer = self._call(_path("deposits", deposit_id, "refund"), body={"to": to, "fee_rate": fee_rate})
        return DepositRefund(Deposit.from_json(answer["deposit"]), answer["psbt"])

    def send_refund(self, deposit_id: str, psbt: str) -> Deposit:
        """Hands in the signed PSBT of `refund_deposit`."""
        return Deposit.from_json(self._call(_path("deposits", deposit_id, "refund"), body={"psbt": psbt})["deposit"])

    def create_invoice(
        self,
        key: str,
        amount: int,
        expiry_s: int,
        *,
        reference: str | None = None,
        fast: bool = False,
        description: str | None = None,
        return_url: str | None = None,
    ) -> Created:
        """The same arguments give the same invoice, from any copy. `expiry_s` is a date, in Unix time."""
        terms = {"key": key, "amount": amount, "expiry_s": expiry_s, "reference": reference, "fast": fast}
        answer = self._call("/v1/invoices", body=terms | {"description": description, "return_url": return_url})
        return Created(Invoice.from_json(answer["invoice"]), answer["checkout_url"])

    def invoice(self, invoice_id: str) -> Invoice:
        """An invoice as it stands."""
        return Invoice.from_json(self._call(_path("invoices", invoice_id)))

    def wait_for_invoice(self, invoice_id: str, *, timeout_s: float = float("inf")) -> Invoice:
        """The invoice, once it is neither `new` nor `seen`."""
        deadline, invoice = time.monotonic() + timeout_s, self.invoice(invoice_id)
        while invoice.state in ("new", "seen"):
            if (left_s := deadline - time.monotonic()) <= 0:
                raise TimeoutError(f"the invoice {invoice.key} is still {invoice.state}")
            query = {"while": invoice.state, "wait_s": math.ceil(min(left_s, _WAIT_S))}
            invoice = Invoice.from_json(self._call(_path("invoices", invoice_id), query))
        return invoice

    def invoices(
        self, *, state: InvoiceState | None = None, key: str | None = None, reference: str | None = None
    ) -> Iterator[Invoice]:
        """Every invoice that has had a payment, and the others that this copy has met."""
        query = {"state": state, "key": key, "reference": reference}
        return map(Invoice.from_json, self._list("invoices", query, "id"))

    def invoice_link(self, invoice_id: str) -> InvoiceLink:
        """One link for both ledgers. Ask each time that you show it."""
        return InvoiceLink(**known_fields(InvoiceLink, self._call(_path("invoices", invoice_id, "link"), body={})))

    def refund_invoice(
        self, invoice_id: str, *, to: str | None = None, amount: int | None = None, wait_s: int = _WAIT_S
    ) -> Payout:
        """Pays an invoice back, once. By default all of it goes to the account that paid on Quay."""
        path = _path("invoices", invoice_id, "refund")
        return Payout.from_json(self._call(path, {"wait_s": wait_s}, {"to": to, "amount": amount}))

    def quote(self, order: Order) -> Quote:
        """What paying `order` would cost now, and how long it would take."""
        return Quote(**known_fields(Quote, self._call("/v1/quotes", body=asdict(order))))

    def pay(self, key: str, order: Order, *, wait_s: int = _WAIT_S) -> Payout:
        """Pays once for each `key`. It waits up to `wait_s` for Quay, and may return one that is pending."""
        return self.pay_all({key: order}, wait_s=wait_s)[0]

    def pay_all(self, orders: Mapping[str, Order], *, wait_s: int = _WAIT_S) -> list[Payout]:
        """As `pay`, for any number of orders by their keys."""
        payouts: list[Payout] = []
        for some in _in_calls({"key": key, "order": asdict(order)} for key, order in orders.items()):
            answer = self._call("/v1/payout-batches", {"wait_s": wait_s}, {"payouts": some})
            payouts += map(Payout.from_json, answer["payouts"])
        return payouts

    def payout(self, key: str) -> Payout | None:
        """The payout with this key as it stands, if there is one."""
        answer = self._find(_path("payouts", key))
        return Payout.from_json(answer) if answer else None

    def cancel(self, key: str) -> Payout:
        """Stops sending a pending or held payout. It may still be paid, so `wait` for its end."""
        return Payout.from_json(self._call(_path("payouts", key, "cancel"), body={}))

    def reclaim(self, key: str) -> Payout:
        """Takes an accepted payout back once it has timed out. It may still be paid, so `wait` for its end."""
        return Payout.from_json(self._call(_path("payouts", key, "reclaim"), body={}))

    def unsigned(self, key: str) -> str:
        """The text of a file with which the owners can pay a held payout, by `ferry wallet sign` and `submit`."""
        return json.dumps(self._call(_path("payouts", key, "unsigned")))

    def wait(self, key: str, *, timeout_s: float = float("inf")) -> Payout:
        """The payout, once it is neither pending, held nor waiting for Keelchain or a secret."""
        deadline = time.monotonic() + timeout_s
        while payout := self.payout(key):
            if payout.state not in ("pending", "held", "accepted"):
                return payout
            if time.monotonic() > deadline:
                raise TimeoutError(f"the payout {key} is still {payout.state}")
            time.sleep(_POLL_S)
        raise KeyError(key)

    def payouts(self, state: PayoutState, *, overdue: bool = False) -> Iterator[Payout]:
        """Every payout in one state, oldest first, or only those that are `overdue`."""
        query = {"state": state, "overdue": "true" if overdue else None}
        return map(Payout.from_json, self._list("payouts", query, "key"))

    def locks(self) -> list[Lock]:
        """The newest 1,000 locks from and to the account. To make one, `pay` an order with a `lock`."""
        return list(map(Lock.from_json, self._call("/v1/locks")["locks"]))

    def lock(self, lock_id: str) -> Lock | None:
        """One lock from or to the account, until 30 days after it has ended."""
        answer = self._find(_path("locks", lock_id))
        return Lock.from_json(answer) if answer else None

    def unlock(self, lock_id: str, secret: str) -> Lock:
        """Pays a lock to its payee by showing everyone its secret, which is in hex."""
        return Lock.from_json(self._call(_path("locks", lock_id, "unlock"), body={"secret": secret}))

    def begin_swap(
        self, key: str, direction: str, amount: int, *, fee_max: int | None = None, confirmations: int | None = None
    ) -> Swap:
        """Swaps `in` to Quay or `out` of it with the service's `--maker`, once for each `key`."""
        order = {"direction": direction, "amount": amount, "fee_max": fee_max, "confirmations": confirmations}
        return Swap(**known_fields(Swap, self._call(_path("swaps", key), body=order)))

    def swap(self, key: str) -> Swap | None:
        """The swap with this key as it stands, if there is one."""
        answer = self._find(_path("swaps", key))
        return Swap(**known_fields(Swap, answer)) if answer else None

    def entries(self, after: int = 0, *, reference: str | None = None, wait_s: int = 0) -> Iterator[Entry]:
        """The feed after the entry numbered `after`. It waits up to `wait_s` for the first."""
        query = {"after": after, "reference": reference, "wait_s": wait_s}
        while page := self._call("/v1/feed", query)["entries"]:
            yield from map(Entry.from_json, page)
            query.update(after=page[-1]["number"], wait_s=0)

    def follow(self, after: int = 0, *, reference: str | None = None) -> Iterator[Entry]:
        """As `entries`, but it never ends."""
        while True:
            for entry in self.entries(after, reference=reference, wait_s=_WAIT_S):
                yield entry
                after = entry.number

    def statement(self, start: date | None = None, end: date | None = None) -> Statement:
        """From one day in UTC to the end of another, or between two datetimes with time zones."""
        period = {"from": start and start.isoformat(), "to": end and end.isoformat()}
        return Statement.from_json(self._call("/v1/statement", period))

    def _find(self, path: str) -> Json | None:
        try:
            return self._call(path)
        except ServiceError as error:
            if error.code == "not_found":
                return None
            raise

    def _list(self, kind: str, query: Json, cursor: str) -> Iterator[Json]:
        after = None
        while page := self._call(f"/v1/{kind}", query | {"after": after})[kind]:
            yield from page
            after = page[-1][cursor]


def _path(kind: str, name: str, *rest: str) -> str:
    return "/".join(("/v1", kind, escape(name, safe=""), *rest))


def _in_calls(items: Iterable[_Item]) -> Iterator[list[_Item]]:
    some: list[_Item] = []
    total_bytes = 0
    for item in items:
        size_bytes = len(json.dumps(item))
        if some and (len(some) == _ITEMS_A_CALL or total_bytes + size_bytes > _BYTES_A_CALL):
            yield some
            some, total_bytes = [], 0
        some.append(item)
        total_bytes += size_bytes
    if some:
        yield some
