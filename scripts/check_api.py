#!/usr/bin/env python3
"""Reads crossings through the JSON API of a running scenario, as an integrator would.

    scripts/check_api.py FERRY OUT

OUT is the folder of a `ferry bench` that has just been started. Each call goes to a node drawn at
random. This fails if an answer is older than `min_height`, if a final state changes, or if its
transaction is not 6 deep on Keelchain or doesn't move the crossing's coins.
"""

import http.client
import json
import random
import sys
import time
import urllib.request
from collections import Counter
from pathlib import Path

OUT = Path(sys.argv[2])
BURIAL_BLOCKS = 6
COIN = 100_000_000
PATIENCE_SECONDS = 900
FINAL = ("minted", "refunded", "lost", "paid", "reclaimed")
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def call(url, body=None):
    """The answer, or None if the node is down, behind or has no such item."""
    data = body and json.dumps(body).encode()
    try:
        with HTTP.open("http://" + url.removeprefix("http://"), data, timeout=2) as answer:
            return json.load(answer)
    except (OSError, http.client.HTTPException):
        return None


class Reader:
    def __init__(self, network):
        self.network, self.floor, self.endings, self.counts = network, 1, {}, Counter()

    def get(self, path):
        node = random.choice(self.network["quay_urls"])
        answer = call(f"{node}/v1/bridge/{path}?min_height={self.floor}")
        if answer:
            assert answer["height"] >= self.floor, f"{node} answered from before {self.floor}"
            self.floor = answer["height"]
            self.counts["answers"] += 1
        return answer

    def check(self, key, item):
        ending = item["state"], item["txid"], item.get("minted")
        assert self.endings.get(key, ending) == ending, f"{key} was {self.endings[key]}: {item}"
        if item["state"] in FINAL and key not in self.endings:
            self.endings[key] = ending
            if item["state"] == "reclaimed":
                self.counts["reclaimed"] += 1
            else:
                self.check_on_keelchain(item)

    def check_on_keelchain(self, item):
        ask = {"jsonrpc": "2.0", "id": 0, "method": "getrawtransaction", "params": [item["txid"], 1]}
        if answer := call(self.network["keelchain_url"], ask):
            mined = answer.get("result") or {}
            assert mined.get("confirmations", 0) >= BURIAL_BLOCKS, f"{item} isn't buried"
            spends = [f"{it.get('txid')}:{it.get('vout')}" for it in mined["vin"]]
            pays = [(it["scriptPubKey"].get("address"), round(it["value"] * COIN))
                    for it in mined["vout"]]
            moves = item.get("outpoint") in spends or (item.get("address"), item.get("amount")) in pays
            assert moves, f"{item} names the wrong transaction"
            self.counts[item["state"]] += 1


def main():
    file, deadline = OUT / "cluster" / "network.json", time.monotonic() + PATIENCE_SECONDS
    while not (file.exists() and file.stat().st_size):
        assert time.monotonic() < deadline, "no bridge was founded"
        time.sleep(1)
    reader, newest = Reader(json.loads(file.read_text())), 0
    while not (OUT / "report.json").exists():
        assert time.monotonic() < deadline, "the run never ended"
        time.sleep(0.005)
        # Half of the calls go to those that are about to end, where a reorg matters most.
        reach = random.choice((400, 1 << 32))
        asked = random.randint(max(0, newest - reach), newest + 50)
        if answer := reader.get(f"withdrawals/{asked}"):
            newest = max(newest, asked)
            reader.check(asked, answer["item"])
            page = reader.get(f"accounts/{answer['item']['account']}/deposits")
            for item in page["items"] if page else ():
                reader.check(item["outpoint"], item)
    print(dict(reader.counts))
    assert all(reader.counts[state] for state in FINAL), "some ending was never seen"


if __name__ == "__main__":
    main()
