"""Times each call through the Python client. scripts/bench-wallet-service runs it.

The arguments are the service's URL, its token, a name for this run, a paid invoice's id, and the ids of a
deposit that is too small and of a held payout.
"""

import itertools
import json
import sys
import time
from collections.abc import Callable

from ferrybridge import Client, Order

# Each call is made this often, or for this long.
TIMES, TIMING_MS = 100, 3_000
PAYEE = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080"

url, token, run, paid, small, held = sys.argv[1:]
wallet, expiry_s = Client(url, token), int(time.time()) + 3_600
made = [wallet.create_invoice(f"{run} link {nth}", 200_000, expiry_s).invoice.id for nth in range(TIMES)]
calls: dict[str, Callable[[int], object]] = {
    "make an invoice": lambda nth: wallet.create_invoice(f"{run} {nth}", 200_000, expiry_s),
    "the longest invoice": lambda nth: wallet.create_invoice(
        f"{run} {nth}".ljust(80, "k"), 200_000, expiry_s, description="d" * 200, return_url="https://" + "u" * 492
    ),
    "get an invoice": lambda nth: wallet.invoice(made[nth]),
    "invoices by key": lambda nth: list(wallet.invoices(key=f"{run} {nth}")),
    "a page of invoices": lambda _: list(itertools.islice(wallet.invoices(state="new"), 1_000)),
    "a first link": lambda nth: wallet.invoice_link(made[nth]),
    "refund an invoice": lambda _: wallet.refund_invoice(paid, wait_s=0),
    "a Quay address": lambda nth: wallet.quay_address(f"customer {nth % 10}"),
    "a new fast address": lambda nth: wallet.address(f"{run} {nth}", fast=True),
    "deposits by customer": lambda _: list(wallet.deposits(reference="customer 0")),
    "a page of deposits": lambda _: list(itertools.islice(wallet.deposits(), 1_000)),
    "refund a deposit": lambda _: wallet.refund_deposit(small, PAYEE),
    "a quote": lambda _: wallet.quote(Order(PAYEE, 200_000)),
    "an unsigned payout": lambda _: wallet.unsigned(held),
    "reclaim": lambda _: wallet.reclaim(held),
}


def timed(call: Callable[[int], object], nth: int) -> float:
    began = time.perf_counter()
    call(nth)
    return 1_000 * (time.perf_counter() - began)


for name, call in calls.items():
    times_ms: list[float] = []
    while len(times_ms) < TIMES and sum(times_ms) < TIMING_MS:
        times_ms.append(timed(call, len(times_ms)))
    print(json.dumps([name, times_ms]))
