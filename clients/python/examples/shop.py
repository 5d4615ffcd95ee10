"""A shop's back end in one page. docs/guides/merchant.md runs it.

It keeps its orders in shop.sqlite, and may be killed at any moment.
"""

import json
import os
import sqlite3
import sys
import time
from collections.abc import Callable
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

from ferrybridge import BadEvent, Client, Invoice, coins, read_event, units

SCHEMA = """
CREATE TABLE IF NOT EXISTS orders (
  id TEXT PRIMARY KEY, amount INTEGER, expiry_s INTEGER, invoice TEXT, is_shipped INTEGER DEFAULT 0
);
CREATE TABLE IF NOT EXISTS postings (entry INTEGER PRIMARY KEY, invoice TEXT, change INTEGER, fee INTEGER);
"""
LIFETIME_S = 15 * 60
EVENT_BYTES_MAX = 1 << 20

books = sqlite3.connect("shop.sqlite")
books.executescript(SCHEMA)


def service() -> Client:
    return Client(os.environ["WALLET_URL"], Path("token").read_text())


def invoice_of(order: str) -> str:
    return str(books.execute("SELECT invoice FROM orders WHERE id = ?", (order,)).fetchone()[0])


def sell(order: str, price: str, description: str) -> None:
    """The order is saved first, with its expiry, so that a second try gets the same invoice."""
    with books:
        terms = (order, units(price), int(time.time()) + LIFETIME_S)
        books.execute("INSERT OR IGNORE INTO orders (id, amount, expiry_s) VALUES (?, ?, ?)", terms)
    amount, expiry_s = books.execute("SELECT amount, expiry_s FROM orders WHERE id = ?", (order,)).fetchone()
    made = service().create_invoice(order, amount, expiry_s, description=description)
    with books:
        books.execute("UPDATE orders SET invoice = ? WHERE id = ?", (made.invoice.id, order))
    print(made.checkout_url)


def link(order: str) -> None:
    print(service().invoice_link(invoice_of(order)).link)


class Webhook(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        body = self.rfile.read(min(int(self.headers.get("Content-Length", 0)), EVENT_BYTES_MAX))
        try:
            event = read_event(Path("webhook-secret").read_text(), dict(self.headers.items()), body)
        except BadEvent as why:
            return self.send_error(HTTPStatus.UNAUTHORIZED, str(why))
        # An event may come twice, and marking an order twice does no harm.
        if isinstance(event.data, Invoice) and event.data.state in ("paid", "overpaid"):
            with books:
                books.execute("UPDATE orders SET is_shipped = 1 WHERE invoice = ?", (event.data.id,))
        self.send_response(HTTPStatus.NO_CONTENT)
        return self.end_headers()


def listen() -> None:
    with HTTPServer(("127.0.0.1", 0), Webhook) as server:
        print(f"http://127.0.0.1:{server.server_port}", flush=True)
        server.serve_forever()


def wait(order: str) -> None:
    while not books.execute("SELECT is_shipped FROM orders WHERE id = ?", (order,)).fetchone()[0]:
        time.sleep(0.1)
    invoice = service().invoice(invoice_of(order))
    print(f"{order} is {invoice.state} on {invoice.payments[0].ledger}, and is shipped")


def refund(order: str) -> None:
    wallet = service()
    payout = wallet.wait(wallet.refund_invoice(invoice_of(order)).key)
    print(f"The refund of {coins(payout.order.amount)} coins to {payout.order.to} is {payout.state}")


def close(file: str) -> None:
    wallet = service()
    statement = wallet.statement()
    Path(file).write_text(json.dumps(statement.document))
    with books:
        for entry in wallet.entries(books.execute("SELECT MAX(entry) FROM postings").fetchone()[0] or 0):
            posting = (entry.number, entry.invoice, entry.change, entry.fee)
            books.execute("INSERT INTO postings VALUES (?, ?, ?, ?)", posting)
    taken = "SELECT TOTAL(change + fee) FROM postings WHERE postings.invoice = orders.invoice"
    for (order,) in books.execute(f"SELECT id FROM orders WHERE is_shipped AND ({taken}) < amount"):
        sys.exit(f"{order} was shipped, and the feed lacks its payment")
    last = statement.entries[-1].number
    (booked,) = books.execute("SELECT SUM(change) FROM postings WHERE entry <= ?", (last,)).fetchone()
    if booked != statement.closing_balance:
        sys.exit(f"the books have {booked} units, and Quay has {statement.closing_balance}")
    print(f"The books and Quay both have {coins(booked)} coins.")


COMMANDS: list[Callable[..., None]] = [sell, link, listen, wait, refund, close]

if __name__ == "__main__":
    {command.__name__: command for command in COMMANDS}[sys.argv[1]](*sys.argv[2:])
