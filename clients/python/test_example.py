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
    monkeypatch.setattr(ferrybridge, "Client", Mock(return_value=wallet))
    monkeypatch.setenv("WALLET_URL", "unused")
    monkeypatch.chdir(tmp_path)
    Path("token").touch()
    Path("payouts.csv").write_text("id,address,coins,reference\na,payee,0.00000005,ann\n")
    with closing(sqlite3.connect("exchange.sqlite")) as books:
        books.executescript(FIRST_BOOKS)

    example = runpy.run_path(str(Path(__file__).parent / "examples/exchange.py"))
    with closing(example["books"]) as books:
        example["post_entries"]()
        example["pay"]("payouts.csv")
        assert list(books.execute("SELECT * FROM postings")) == [(1, "ann", 9), (2, "ann", -5), (3, None, -1)]
