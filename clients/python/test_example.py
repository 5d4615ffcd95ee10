"""examples/exchange.py, with a mock for the service. scripts/test-exchange runs it against a real one."""

import runpy
import sqlite3
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import ferrybridge
import pytest

FIRST_BOOKS = """
CREATE TABLE postings (entry INTEGER PRIMARY KEY, customer TEXT, change INTEGER);
CREATE TABLE orders (id TEXT PRIMARY KEY, customer TEXT, payee TEXT, amount INTEGER);
INSERT INTO postings VALUES (1, 'ann', 9);
"""


def load_example(wallet, folder, monkeypatch):
    monkeypatch.setattr(ferrybridge, "Client", Mock(return_value=wallet))
    monkeypatch.setenv("WALLET_URL", "unused")
    monkeypatch.chdir(folder)
    Path("token").touch()
    return runpy.run_path(str(Path(__file__).parent / "examples/exchange.py"))


def test_the_first_releases_books_take_a_debit_that_has_no_reference(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    wallet = Mock()
    wallet.entries.return_value = [
        SimpleNamespace(number=2, reference=None, change=-5, cause="transfer", request="r"),
        SimpleNamespace(number=3, reference=None, change=-1, cause="fee", request="r"),
    ]
    order = ferrybridge.Order("payee", 5, reference="ann")
    wallet.pay_all.return_value = [SimpleNamespace(key="a", order=order, request="r", state="paid")]
    with closing(sqlite3.connect(tmp_path / "exchange.sqlite")) as books:
        books.executescript(FIRST_BOOKS)

    example = load_example(wallet, tmp_path, monkeypatch)
    Path("payouts.csv").write_text("id,address,coins,reference\na,payee,0.00000005,ann\n")
    with closing(example["books"]) as books:
        example["post_entries"]()
        example["pay"]("payouts.csv")
        assert list(books.execute("SELECT * FROM postings")) == [(1, "ann", 9), (2, "ann", -5), (3, None, -1)]


@pytest.mark.parametrize("cause", ["mint", "advance"])
def test_a_day_with_a_deposit_that_has_no_customer_does_not_close(
    cause: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    deposit = SimpleNamespace(number=1, reference=None, change=5, cause=cause, request=None, id="txid:0")
    wallet = Mock()
    wallet.entries.side_effect = [[deposit], []]
    wallet.statement.return_value = SimpleNamespace(entries=[deposit], closing_balance=5, document={})
    wallet.pay_all.return_value = wallet.deposits.return_value = []
    example = load_example(wallet, tmp_path, monkeypatch)
    with closing(example["books"]) as books:
        with pytest.raises(SystemExit, match="txid:0 has no customer"):
            example["close"]("statement.json")
        deposit.reference = "ann"
        example["close"]("statement.json")
        assert list(books.execute("SELECT * FROM postings")) == [(1, "ann", 5)]
