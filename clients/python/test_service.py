"""The `ferrybridge` package, against a real `ferry wallet serve`."""

import json
import socket
import subprocess
import threading
import time
import urllib.request
from collections.abc import Iterator
from dataclasses import fields
from datetime import date
from decimal import Decimal
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from typing import get_args

import ferrybridge
import pytest
from ferrybridge import (
    BadEvent,
    Client,
    KeyReused,
    Order,
    ServiceError,
    Unavailable,
    coins,
    read_event,
    units,
)

EVENT = json.loads((Path(__file__).parent.parent / "typescript/test/event.json").read_text())


@pytest.fixture(scope="module")
def about(tmp_path_factory: pytest.TempPathFactory) -> Iterator[dict[str, str]]:
    wallet = ["ferry", "wallet", "--json", "--wallet", str(tmp_path_factory.mktemp("firm") / "wallet")]
    subprocess.run([*wallet, "new", "--no-passphrase"], check=True, stdout=subprocess.DEVNULL)
    with subprocess.Popen([*wallet, "serve", "--listen", "127.0.0.1:0"], stdout=subprocess.PIPE) as service:
        try:
            assert service.stdout
            yield json.loads(service.stdout.readline())
        finally:
            service.terminate()


@pytest.fixture
def client(about: dict[str, str]) -> Client:
    return Client(about["url"], Path(about["token_file"]).read_text())


def test_the_models_are_those_of_the_openapi_document(about: dict[str, str]) -> None:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with direct.open(about["url"] + "/openapi.json") as answer:
        schemas = json.load(answer)["components"]["schemas"]
    for name in [
        *("Order", "Part", "Payout", "Entry", "Status", "Deposit", "DepositRefund"),
        *("Invoice", "Payment", "Created", "InvoiceLink", "Quote"),
        *("Condition", "Share", "Lock", "Swap"),
    ]:
        assert {it.name for it in fields(getattr(ferrybridge, name))} == set(schemas[name]["properties"])
    for name in ["PayoutState", "Stage", "Cause", "DepositState", "InvoiceState", "Ledger", "Leg", "LockState"]:
        assert set(get_args(getattr(ferrybridge, name))) == set(schemas[name]["enum"])


def test_any_text_is_a_key_and_names_one_payout(client: Client, about: dict[str, str]) -> None:
    key, order = "zoë/1?a=%2F#", Order(about["account"], 1)
    assert client.payout(key) is None
    made = client.pay(key, order, wait_s=0)
    found = client.payout(key)
    assert found and (found.order, found.created_ms) == (order, made.created_ms)
    with pytest.raises(KeyReused):
        client.pay(key, Order(about["account"], 2))
    with pytest.raises(TimeoutError, match="held"):
        client.pay(key, order)
        client.wait(key, timeout_s=0)
    assert [payout.key for payout in client.payouts("held")] == [key] and client.quote(order).would_be_held
    assert json.loads(client.unsigned(key))["request"]["action"]["keyed"]
    assert not client.reclaim(key).reclaims
    assert client.cancel(key).key == key


def test_a_lock_and_shares_come_back_as_they_were_ordered(client: Client, about: dict[str, str]) -> None:
    lock = Order(about["account"], 10**12, lock=ferrybridge.Condition("07" * 32, timeout_s=int(time.time()) + 600))
    many = Order.to_many(ferrybridge.Share(about["account"], 10**12, reference=name) for name in "ab")
    for key, order in {"lock": lock, "many": many}.items():
        made = client.pay(key, order)
        assert (made.order, made.state) == (order, "held")
        client.cancel(key)
    assert (client.locks(), client.lock("00" * 32)) == ([], None)
    with pytest.raises(ferrybridge.ServiceError, match="--maker"):
        client.begin_swap("a", "out", 10**6)


def test_more_references_than_fit_a_call_each_get_an_address(client: Client) -> None:
    references = [f"{'é' * 90}{nth}" for nth in range(1_001)]
    addresses = client.addresses(references)
    assert len(set(addresses.values())) == len(references)
    assert client.address(references[-1]) == addresses[references[-1]]


def test_a_deposit_that_is_too_small_is_listed_and_its_refund_is_kept(client: Client) -> None:
    address = client.address("ann", fast=True)
    assert address != client.address("ann") and client.quay_address("ann").startswith("tquay1")
    subprocess.run(["ferry", "devnet", "faucet", address, "0.0005"], check=True)
    while not (found := list(client.deposits(reference="ann"))):
        time.sleep(0.1)
    assert (found[0].state, found[0].value, found[0].address) == ("too_small", 50_000, address)
    with pytest.raises(ServiceError, match="not a PSBT"):
        client.send_refund(found[0].id, "psbt")
    refund = client.refund_deposit(found[0].id, "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080")
    kept = client.deposit(found[0].id)
    assert refund.psbt is None and kept and kept.refund_txid and kept.refund_txid == refund.deposit.refund_txid
    assert client.deposit(f"{'0' * 64}:0") is None


def test_an_invoice_is_made_once_and_is_found_by_its_key(client: Client) -> None:
    terms = ("zoë/1?", 200_000, int(time.time()) + 2)
    made = client.create_invoice(*terms, reference="ben", description="Tea")
    assert client.create_invoice(*terms, reference="ben", description="Tea").checkout_url == made.checkout_url
    with pytest.raises(KeyReused):
        client.create_invoice(*terms)
    link = client.invoice_link(made.invoice.id)
    assert link.link.startswith(f"bitcoin:{link.address}?") and made.invoice.id in link.link
    expired = client.wait_for_invoice(made.invoice.id)
    assert expired.state == "expired" and list(client.invoices(key=terms[0])) == [expired]


def test_an_event_is_read_only_with_its_signature_and_while_it_is_fresh(monkeypatch: pytest.MonkeyPatch) -> None:
    secret, body = EVENT["secret"], EVENT["body"].encode()
    headers = {name.title(): value for name, value in EVENT["headers"].items()}
    monkeypatch.setattr(time, "time", lambda: 1_800_000_000)
    assert read_event(secret, headers, body).type == "payout.paid"
    for bad in [(secret, headers, body + b" "), (secret.replace("A", "B"), headers, body), (secret, {}, body)]:
        with pytest.raises(BadEvent):
            read_event(*bad)
    monkeypatch.setattr(time, "time", lambda: 1_800_000_301)
    with pytest.raises(BadEvent, match="old"):
        read_event(secret, headers, body)


def test_a_refusal_is_told_from_no_answer(client: Client, about: dict[str, str]) -> None:
    with pytest.raises(ServiceError, match="has not begun") as refusal:
        client.statement(date(2100, 1, 1))
    assert refusal.value.code == "invalid"
    with pytest.raises(ServiceError, match="Authorization"):
        Client(about["url"], "wrong").status()
    with socket.socket() as closed, pytest.raises(Unavailable):
        closed.bind(("127.0.0.1", 0))
        Client(f"http://127.0.0.1:{closed.getsockname()[1]}", "token", patience_s=0).status()


def test_a_refusal_after_an_attempt_with_no_answer_leaves_the_payout_in_doubt() -> None:
    statuses = [503, 401]

    class Restarting(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_error(statuses.pop(0))

    with HTTPServer(("127.0.0.1", 0), Restarting) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        with pytest.raises(Unavailable, match="401"):
            Client(f"http://127.0.0.1:{server.server_port}", "token").pay("a", Order("payee", 1))
        server.shutdown()


def test_a_reused_key_after_an_attempt_with_no_answer_leaves_the_batch_in_doubt() -> None:
    answers = [(503, "unavailable"), (409, "key_reused"), (409, "key_reused")]

    class Restarting(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            status, code = answers.pop(0)
            self.send_response(status)
            self.end_headers()
            self.wfile.write(json.dumps({"code": code, "message": "b names another payout"}).encode())

    with HTTPServer(("127.0.0.1", 0), Restarting) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        client = Client(f"http://127.0.0.1:{server.server_port}", "token")
        orders = {key: Order("payee", 1) for key in "ab"}
        with pytest.raises(Unavailable, match="another payout"):
            client.pay_all(orders)
        with pytest.raises(KeyReused):
            client.pay_all(orders)
        server.shutdown()


def test_amounts_are_exact() -> None:
    assert units("20999999.99999999") == 2_099_999_999_999_999
    assert coins(-25_000) == Decimal("-0.00025")
    with pytest.raises(ValueError):
        units("0.000000001")
