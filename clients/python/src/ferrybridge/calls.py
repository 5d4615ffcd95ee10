"""One method for each thing that the service does."""

import json
import ssl
import time
import warnings
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import asdict
from datetime import date
from typing import TypeVar
from urllib.parse import quote

from .errors import ServiceError
from .models import (
    Entry,
    Order,
    Payout,
    PayoutState,
    Statement,
    Status,
    Stray,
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

    def address(self, reference: str) -> str:
        """A customer's deposit address. Ask each time that you show it: it changes with the operators."""
        return self.addresses([reference])[reference]

    def addresses(self, references: Iterable[str]) -> dict[str, str]:
        """The deposit address of each of any number of customers. It warns if a deposit would wait."""
        found: dict[str, str] = {}
        for some in _in_calls(references):
            answer = self._call("/v1/addresses", body={"references": some})
            found.update(zip(some, answer["addresses"]))
            for warning in answer.get("warnings", ()):
                warnings.warn(warning, stacklevel=2)
        return found

    def stray_deposits(self) -> Iterator[Stray]:
        """The payments to customers' addresses that are too small, too large or timed out."""
        after = None
        while page := self._call("/v1/stray-deposits", {"after": after})["deposits"]:
            yield from (Stray(**known_fields(Stray, stray)) for stray in page)
            after = page[-1]["id"]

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
        try:
            return Payout.from_json(self._call(f"/v1/payouts/{quote(key, safe='')}"))
        except ServiceError as error:
            if error.code == "not_found":
                return None
            raise

    def cancel(self, key: str) -> Payout:
        """Stops sending a pending payout. It may still be paid, so `wait` for its end."""
        return Payout.from_json(self._call(f"/v1/payouts/{quote(key, safe='')}/cancel", body={}))

    def wait(self, key: str, *, timeout_s: float = float("inf")) -> Payout:
        """The payout, once it is neither pending nor waiting for Keelchain."""
        deadline = time.monotonic() + timeout_s
        while payout := self.payout(key):
            if payout.state not in ("pending", "accepted"):
                return payout
            if time.monotonic() > deadline:
                raise TimeoutError(f"the payout {key} is still {payout.state}")
            time.sleep(_POLL_S)
        raise KeyError(key)

    def payouts(self, state: PayoutState) -> Iterator[Payout]:
        """Every payout in one state, oldest first."""
        after = None
        while page := self._call("/v1/payouts", {"state": state, "after": after})["payouts"]:
            yield from map(Payout.from_json, page)
            after = page[-1]["key"]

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
