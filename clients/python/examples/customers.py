"""Plays an exchange's customers on a devnet, for docs/guides/exchange.md.

Each one that standard input lists deposits 0.01 coins from the faucet. Every second one then asks for
a payout, to Keelchain or to the Quay account that is the argument. Those are printed as CSV.
"""

import json
import os
import re
import sys
import urllib.request
from pathlib import Path

KEELCHAIN_PAYEE = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080"
PAYMENTS_A_CALL = 1_000


def deposit(addresses: list[str]) -> None:
    config = Path(os.environ["FERRY_DEVNET"], "keelchain-0", "config.toml").read_text()
    url = "http://" + re.findall(r'^control = "(.*)"', config, re.MULTILINE)[0]
    payments = [{"address": address, "units": 1_000_000} for address in addresses]
    call = json.dumps({"method": "faucet", "params": [payments]}).encode()
    request = urllib.request.Request(url, call, {"Content-Type": "application/json"})
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as answer:
        if error := json.load(answer).get("error"):
            sys.exit(f"the faucet says: {error}")


def main() -> None:
    customers = [line.strip().split(",") for line in sys.stdin]
    for first in range(0, len(customers), PAYMENTS_A_CALL):
        deposit([address for _, address in customers[first : first + PAYMENTS_A_CALL]])
    print("id,address,coins,reference")
    for nth, (customer, _) in enumerate(customers[::2]):
        payee = KEELCHAIN_PAYEE if nth % 2 else sys.argv[1]
        print(f"order-{nth},{payee},0.{500_000 + nth:08},{customer}")


if __name__ == "__main__":
    main()
