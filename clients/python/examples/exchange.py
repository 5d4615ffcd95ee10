"""An exchange's back end in one page. docs/guides/exchange.md runs it.

It keeps its customers' balances in exchange.sqlite, and may be killed at any moment.
"""

import csv
import json
import os
import sqlite3
import sys
from collections.abc import Iterable
from pathlib import Path

from ferrybridge import Client, Entry, Order, coins, units

SCHEMA = """
CREATE TABLE IF NOT EXISTS postings (entry INTEGER PRIMARY KEY, customer TEXT, change INTEGER);
CREATE TABLE IF NOT EXISTS causes (entry INTEGER PRIMARY KEY, request TEXT);
CREATE TABLE IF NOT EXISTS requests (request TEXT PRIMARY KEY, customer TEXT);
CREATE TABLE IF NOT EXISTS orders (id TEXT PRIMARY KEY, customer TEXT, payee TEXT, amount INTEGER);
"""
# A restored service lists the payouts since its backup with no reference, so those go by their requests.
NAME_CUSTOMERS = """
UPDATE postings SET customer =
  (SELECT customer FROM causes JOIN requests USING (request) WHERE causes.entry = postings.entry)
WHERE customer IS NULL
"""

wallet = Client(os.environ["WALLET_URL"], Path("token").read_text())
books = sqlite3.connect("exchange.sqlite")
books.executescript(SCHEMA)


def number(query: str) -> int:
    return int(books.execute(query).fetchone()[0] or 0)


def post_entries(wait_s: int = 0) -> None:
    """The feed's number is the posting's key, so a credit and the cursor are saved together."""
    with books:
        for entry in wallet.entries(number("SELECT MAX(entry) FROM postings"), wait_s=wait_s):
            posting = (entry.number, entry.reference, entry.change)
            books.execute("INSERT INTO postings VALUES (?, ?, ?)", posting)
            if entry.cause != "fee":
                books.execute("INSERT INTO causes VALUES (?, ?)", (entry.number, entry.request))
        books.execute(NAME_CUSTOMERS)


def sign_up(count: str) -> None:
    for customer, address in wallet.addresses(f"customer-{n}" for n in range(int(count))).items():
        print(f"{customer},{address}")


def credit(count: str) -> None:
    while number("SELECT COUNT(DISTINCT customer) FROM postings") < int(count):
        post_entries(wait_s=30)
    owed = number("SELECT SUM(change) FROM postings WHERE customer IS NOT NULL")
    print(f"{count} customers are credited with {coins(owed)} coins")


def saved_orders() -> dict[str, Order]:
    saved = books.execute("SELECT * FROM orders")
    return {key: Order(payee, amount, reference=customer) for key, customer, payee, amount in saved}


def pay(file: str) -> None:
    """Each order is saved before it is sent, and its id is its idempotency key."""
    with books, open(file, newline="", encoding="utf-8-sig") as rows:
        for row in csv.DictReader(rows):
            order = (row["id"], row["reference"], row["address"], units(row["coins"]))
            books.execute("INSERT OR IGNORE INTO orders VALUES (?, ?, ?, ?)", order)
    orders = saved_orders()
    while orders:
        payouts = wallet.pay_all(orders)
        with books:
            made = [(it.request, it.order.reference) for it in payouts if it.request]
            books.executemany("INSERT OR IGNORE INTO requests VALUES (?, ?)", made)
            books.execute(NAME_CUSTOMERS)
        orders = {it.key: it.order for it in payouts if it.state == "pending"}


def check_deposits(entries: Iterable[Entry]) -> None:
    """The books can add up though a customer's coins are credited to nobody."""
    for entry in entries:
        if entry.cause in ("mint", "advance"):
            if entry.reference is None:
                sys.exit(f"the deposit {entry.id} has no customer")
            # The service may have learnt the customer after the entry was posted.
            with books:
                name = "UPDATE postings SET customer = ? WHERE entry = ? AND customer IS NULL"
                books.execute(name, (entry.reference, entry.number))
    for deposit in wallet.deposits(state="refundable"):
        print(f"{deposit.reference} paid {coins(deposit.value)} coins that need a refund: {deposit.id}")


def close(file: str) -> None:
    statement = wallet.statement()
    post_entries()
    Path(file).write_text(json.dumps(statement.document))
    check_deposits(statement.entries)
    ordered = sorted(books.execute("SELECT id, amount FROM orders"))
    orders = saved_orders()
    keys = {it.request: it.key for it in wallet.pay_all(orders)}
    debits = [it for it in statement.entries if it.cause in ("transfer", "withdrawal") and it.change < 0]
    if sorted((keys.get(it.request, ""), -it.change - it.fee) for it in debits) != ordered:
        sys.exit("the debits are not the orders")
    posted = dict(books.execute("SELECT entry, customer FROM postings"))
    if any(posted[it.number] != orders[keys[it.request]].reference for it in debits):
        sys.exit("a debit is not posted to its customer")
    booked = number(f"SELECT SUM(change) FROM postings WHERE entry <= {statement.entries[-1].number}")
    if booked != statement.closing_balance:
        sys.exit(f"the books have {booked} units, and Quay has {statement.closing_balance}")
    print(f"{len(ordered)} orders were each paid once. The books and Quay both have {booked} units.")


if __name__ == "__main__":
    command, argument = sys.argv[1:]
    {"sign-up": sign_up, "credit": credit, "pay": pay, "close": close}[command](argument)
