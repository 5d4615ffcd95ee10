#!/usr/bin/env python3
"""Has a release's own programs found, use and halt a small bridge, and packs what they wrote.

    stored/make.py RELEASE ARCHIVE

RELEASE is a checkout with target/release/ferry and clients/typescript/dist built. It needs faketime,
since the bridge is dated in 2024 so that no test machine's clock is behind it.
"""

import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from functools import partial
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from typing import Any

RELEASE, ARCHIVE = Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve()
TOWN = Path(tempfile.mkdtemp()) / "bridge"
HOST = "127.77.0.1"
COIN = 100_000_000
SEQUENCERS, OPERATORS = ["s0", "s1", "s2", "s3"], ["o0", "o1", "o2"]
USERS = ["alice", "bob", "exchange", "till"]
TERMS = (
    "--turn-ms 500 --quay-seeds 40 --set lanes=3 --set release_blocks=12 --set take_blocks=36"
    " --set bond=100000000 --set lot_max=200000000"
)
FAKETIME = {
    "LD_PRELOAD": subprocess.check_output(["faketime", "now", "printenv", "LD_PRELOAD"], text=True).strip(),
    "FAKETIME": f"{1_704_067_200 - int(time.time()):+d}",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    "FAKETIME_FORCE_MONOTONIC_FIX": "0",
}
ENV = os.environ | FAKETIME | {
    "FERRY_PASSPHRASE_FILE": "passphrase",
    "FERRY_WALLET": "wallet.json",
    "FERRY_NETWORK": "network.json",
}
nodes: dict[str, subprocess.Popen[bytes]] = {}
addresses: dict[str, str] = {}
webhooks: list[Any] = []
payouts: dict[str, dict[str, Any]] = {}


def address(name: str) -> str:
    while name not in addresses:
        with socket.create_server((HOST, 0)) as probe:
            if (found := f"{HOST}:{probe.getsockname()[1]}") not in addresses.values():
                addresses[name] = found
    return addresses[name]


def url(name: str) -> str:
    return f"http://{address(name)}"


def folder(party: str) -> Path:
    (path := TOWN / party).mkdir(parents=True, exist_ok=True)
    (path / "passphrase").write_text("a passphrase for tests\n")
    return path


def command(line: str) -> list[str]:
    return [str(RELEASE / "target/release/ferry"), *line.split()]


def run(party: str, line: str) -> str:
    print(party, line, flush=True)
    return subprocess.check_output(command(line), cwd=folder(party), env=ENV, text=True, timeout=120)


def start(name: str, party: str, line: str) -> None:
    with open(TOWN.parent / f"{name}.log", "ab") as log:
        nodes[name] = subprocess.Popen(command(line), cwd=folder(party), env=ENV, stdout=log, stderr=log)


def start_node(party: str) -> None:
    role = next(folder(party).glob("*.toml")).stem
    start(party, party, f"{role} --config {role}.toml")


def stop(name: str, how: signal.Signals = signal.SIGTERM) -> None:
    nodes[name].send_signal(how)
    nodes.pop(name).wait()


def fetch(name: str, path: str, body: bytes | None = None) -> bytes:
    request = urllib.request.Request(url(name) + path, body, {"content-type": "application/json"})
    return bytes(urllib.request.urlopen(request, timeout=30).read())


def get(path: str, name: str = "relay") -> Any:
    return json.loads(fetch(name, path))


def control(method: str, **params: Any) -> Any:
    call = {"jsonrpc": "2.0", "id": 1, "method": method, "params": params}
    return json.loads(fetch("control", "/", json.dumps(call).encode()))["result"]


def keelchain_height() -> int:
    call = {"jsonrpc": "2.0", "id": 1, "method": "getblockcount", "params": []}
    return int(json.loads(fetch("keelchain", "/", json.dumps(call).encode()))["result"])


def until(holds: Callable[[], Any]) -> None:
    deadline = time.monotonic() + 180
    while time.monotonic() < deadline:
        try:
            if holds():
                return
        except OSError:
            pass
        time.sleep(0.1)
    raise TimeoutError


def mine(blocks: int) -> None:
    for _ in range(blocks):
        control("mine", blocks=1)
        time.sleep(1.5)


def field(text: str, label: str) -> str:
    return next(line for line in text.splitlines() if line.startswith(label)).split()[-1]


def pay(to: str, coins: int) -> None:
    control("faucet", payments=[{"address": to, "units": coins * COIN}], confirm=True)


def typescript(step: str, to: str) -> None:
    script, client = Path(__file__).resolve().with_name("make.mjs"), RELEASE / "clients/typescript/dist/src/index.js"
    subprocess.run(["node", script, client, step, to], cwd=folder("carol"), env=ENV, check=True, timeout=120)


class Shop(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["content-length"]))
        webhooks.append({"id": self.headers["webhook-id"], "event": json.loads(body)})
        self.send_response(200)
        self.end_headers()

    def log_message(self, *_: Any) -> None:
        pass


def found() -> dict[str, Any]:
    """Returns what `wallet new` said to each user."""
    (folder("keelchain") / "keelchain.toml").write_text(
        f'rpc = "{address("keelchain")}"\ncontrol = "{address("control")}"\ndata = "data"\nblock_ms = 500\n'
    )
    start("keelchain", "keelchain", "keelchain --config keelchain.toml")
    until(lambda: fetch("keelchain", "/health"))
    users = {user: json.loads(run(user, "wallet new --json")) for user in USERS}
    pay(users["alice"]["keelchain_address"], 1000)
    for party in SEQUENCERS + OPERATORS:
        role = f"sequencer --peer-address {address(party + '-peer')}" if party in SEQUENCERS else "operator"
        run(party, "keys new key")
        run(party, f"ceremony card {role} --name {party} --key key --url {url(party)}")
    cards = " ".join(f"../{party}/{party}.card.json" for party in SEQUENCERS + OPERATORS)
    run("alice", f"ceremony found {cards} --keelchain {url('keelchain')} {TERMS}")
    for party in SEQUENCERS + OPERATORS:
        accept = "ceremony accept ../alice/deed.json --key key --first-start"
        run(party, f"{accept} --keelchain {url('keelchain')} --bind {HOST}")
        for file in folder(party).glob("*.toml"):
            file.write_text(file.read_text().replace(f"{folder(party)}/", ""))
    for party in OPERATORS:
        wallet = field(run(party, "keys show key"), "Operator's wallet")
        for _ in range(4):
            pay(wallet, 100)

    network = json.loads((TOWN / "s0/network.json").read_text()) | {"index_urls": [url("relay")]}
    for party in USERS + ["carol", "watcher"]:
        (folder(party) / "network.json").write_text(json.dumps(network, indent=2))
    quay, keelchain = json.dumps([url(it) for it in SEQUENCERS]), f'keelchain_url = "{url("keelchain")}"'
    configs = {
        "relay": f'genesis_file = "genesis"\napi_listen = "{address("relay")}"\nupstream = {quay}\nindex = true\n'
        f'[[webhooks]]\nname = "shop"\nurl = "{url("shop")}"\nsecret_file = "shop.secret"\n'
        f'accounts = ["{users["bob"]["account"]}"]\n',
        "lender": f'key_file = "key"\ngenesis_file = "genesis"\nlisten = "{address("lender")}"\n'
        f'quay_urls = {quay}\n',
        "watcher": f'key_file = "key"\nnetwork_file = "network.json"\nlisten = "{address("watcher")}"\n'
        f"quay_urls = {quay}\n",
    }
    (folder("relay") / "shop.secret").write_text("whsec_" + "A" * 43 + "=\n")
    for role, config in configs.items():
        (folder(role) / f"{role}.toml").write_text(f'data_dir = "data"\n{keelchain}\n{config}')
        if role != "watcher":
            shutil.copy(TOWN / "s0/genesis", folder(role))
        if role != "relay":
            run(role, "keys new key")
    shop = HTTPServer((HOST, int(address("shop").split(":")[1])), Shop)
    threading.Thread(target=shop.serve_forever, daemon=True).start()
    for party in SEQUENCERS + OPERATORS + list(configs):
        start_node(party)
    for party in SEQUENCERS + ["relay"]:
        until(partial(fetch, party, "/health"))
    return users


def items(kind: str) -> list[Any]:
    return list(get(f"/v1/history/items?kind={kind}&limit=100")["items"])


def serve(party: str, wallet: str) -> None:
    start(party, party, f"wallet --wallet {wallet} serve --listen {address(party)} --token-file token")
    until(lambda: service(party, "/v1/status"))


def service(party: str, path: str, body: Any = None) -> Any:
    token = (folder(party) / "token").read_text().strip()
    headers = {"content-type": "application/json", "authorization": f"Bearer {token}"}
    request = urllib.request.Request(url(party) + path, None if body is None else json.dumps(body).encode(), headers)
    return json.load(urllib.request.urlopen(request, timeout=60))


def order(party: str, key: str, wait_s: int, **terms: Any) -> None:
    batch = {"payouts": [{"key": key, "order": terms}]}
    answer = service(party, f"/v1/payout-batches?wait_s={wait_s}", batch)
    payouts.setdefault(party, {})[key] = {"order": terms, "answer": answer["payouts"][0]}


def do_business(accounts: dict[str, str]) -> None:
    """Gives the exchange a policy and customers, and each service payouts that are final."""
    exchange, bob = accounts["exchange"], accounts["bob"]
    for party in ["exchange", "till"]:
        run("alice", f"wallet send --yes 1 {accounts[party]} --id capital-of-{party}")
    new = f"new --account {exchange} --json"
    ben, hot = (json.loads(run("exchange", f"wallet --wallet {it}.json {new}"))["key"] for it in ["ben", "hot"])
    owners = f"--owner {run('exchange', 'wallet key').strip()} --owner {ben}"
    run("exchange", f"wallet policy set --yes --threshold 2 {owners} --hot-key {hot} --daily-limit 0.8")
    (folder("exchange") / "rows.csv").write_text(f"id,address,coins\nrow-a,{bob},0.011\nrow-b,{bob},0.012\n")
    run("exchange", "wallet --wallet hot.json pay-batch rows.csv --yes")
    serve("exchange", "hot.json")
    serve("till", "wallet.json")
    customers = service("exchange", "/v1/addresses", {"references": ["ann", "ben"]})
    pay(customers["addresses"][0], 1)
    cold = json.loads((TOWN / "carol/keys.json").read_text())["keelchain_address"]
    order("exchange", "paid", 20, to=bob, amount=1_300_000, memo="paid")
    order("exchange", "withdrawn", 20, to=cold, amount=10_000_000, fee_max=1_000_000)
    order("exchange", "over-the-limit", 20, to=bob, amount=79_000_000)
    order("till", "paid", 20, to=bob, amount=1_400_000)


def vote() -> int:
    """Has every member vote for the next rules. Returns the Keelchain height at which Quay halts."""
    for party in SEQUENCERS + OPERATORS:
        role, table = ("sequencer", "\n[tuning]\n") if party in SEQUENCERS else ("operator", "\n[replica]\n")
        file, rules = folder(party) / f"{role}.toml", health(party)["rules"]
        file.write_text(file.read_text().replace(table, f"{table}vote_for_rules = {rules + 1}\n"))
        stop(party)
        start_node(party)
        until(partial(is_ready, party))
    mine(4)
    return int(field(health("s0")["alarms"]["upgrade_due"].split(",")[0], "version"))


def use(accounts: dict[str, str]) -> None:
    """Leaves finished crossings, and then open ones of each kind, a block before the halt."""
    alice, bob = accounts["alice"], accounts["bob"]
    # A lot without their stake outputs would be redeemed, and not claimed.
    until(lambda: all(any(it["left"] for it in health(party).get("seeds") or []) for party in OPERATORS))
    run("alice", "wallet deposit 30 --yes")
    run("alice", "wallet deposit 20 --yes")
    for party in OPERATORS:
        bond = command("operator bond")
        refusal = subprocess.run(bond, cwd=folder(party), env=ENV, capture_output=True, text=True, check=False)
        run("alice", f"wallet send --yes 1.1 {field(refusal.stderr, 'Error: first send')}")
        run(party, "operator bond")
    lender = next(word for word in run("lender", "lender balance").split() if word.startswith("quay1"))
    run("alice", f"wallet send --yes 3 {lender.strip('.,:')}")
    run("alice", f"wallet send --yes 2 {bob} --memo invoice-0017")
    run("bob", f"wallet send --yes 0.25 {alice} --memo=café,\"=1+1\"")
    typescript("new", bob)
    carol = json.loads((TOWN / "carol/keys.json").read_text())
    pay(carol["keelchain_address"], 10)
    run("alice", f"wallet send --yes 1 {carol['account']}")
    typescript("use", bob)
    run("bob", "wallet withdraw 0.5 --yes --id rent")
    do_business(accounts)
    run("alice", "wallet deposit 0.5 --fast --yes")
    time.sleep(15)

    control("setpace", spacing="on_demand", block_ms=500)
    run("alice", "wallet withdraw 7 --yes --no-wait")
    halts_at = vote()
    while keelchain_height() < halts_at - 4:
        run("alice", f"wallet withdraw 3 --yes --no-wait --id at-{keelchain_height()}")
        mine(1)
    run("alice", "wallet deposit 1.5 --slow --yes --no-wait")
    run("bob", "wallet withdraw 0.3 --yes --no-wait")
    mine(2)
    run("alice", "wallet deposit 0.7 --yes --no-wait")
    mine(1)
    # These two are away at the halt, and miss the last blocks.
    stop("s3")
    stop("o2")
    run("alice", "wallet withdraw 0.4 --yes --no-wait")
    typescript("land-unheard", bob)
    # With no quorum the request waits, and it lands once its sender is dead.
    nodes["s2"].send_signal(signal.SIGSTOP)
    order("till", "landed-unheard", 8, to=bob, amount=1_500_000, memo="unheard")
    stop("till", signal.SIGKILL)
    nodes["s2"].send_signal(signal.SIGCONT)
    until(lambda: any(it["memo"] == "unheard" for it in items("transfer")))
    run("alice", f"wallet send --yes 0.11 {bob} --memo the-last")


def halt(accounts: dict[str, str]) -> None:
    """Leaves payments that never land, notes what the release answers, and lets the vote halt Quay."""
    # With no quorum these are signed and can't land, and a restart empties the pools.
    stop("s2")
    time.sleep(3)
    start("send", "alice", f"wallet send --yes 0.07 {accounts['bob']} --memo unfinished --id unfinished")
    typescript("never-land", accounts["bob"])
    order("exchange", "never-landed", 4, to=accounts["bob"], amount=1_600_000, memo="pending")
    feed = service("exchange", "/v1/feed")
    stop("send", signal.SIGKILL)
    holders = ["relay", "o0", "o1", "s0", "s1"]
    for party in ["exchange", *holders]:
        stop(party)
    for party in [*holders, "s2"]:
        start_node(party)
    for party in holders:
        until(partial(is_ready, party))
    time.sleep(3)
    assert not {"unfinished", "never landed", "pending"} & {it["memo"] for it in items("transfer")}
    assert any(it["state"] != "taken" for it in items("claim"))
    paths = ["/v1/head", "/v1/bridge/parameters"]
    paths += [f"/v1/history/items?kind={it}&limit=100" for it in ["transfer", "deposit", "withdrawal", "claim"]]
    paths += [f"/v1/requests/{it['request']}" for it in (it.get("transfer", it) for it in items("transfer"))]
    for account in accounts.values():
        paths += [f"/v1/accounts/{account}", f"/v1/history/account/{account}?limit=100"]
        paths += [f"/v1/bridge/accounts/{account}/{it}" for it in ["deposits", "withdrawals"]]
    answers = {"accounts": accounts, "addresses": addresses, "webhooks": webhooks}
    answers["answers"] = {path: get(path) for path in paths}
    answers |= {"payouts": payouts, "feed": feed, "policy": json.loads(run("exchange", "wallet policy show --json"))}

    mine(1)
    until(lambda: all("unknown_rules" in health(it)["alarms"] for it in ["s0", "s1", "s2", "o0", "o1", "relay"]))
    answers["health"] = {it: health(it) for it in ["s0", "s1", "o0", "o1"]}
    (TOWN / "answers.json").write_text(json.dumps(answers, indent=1))


def is_ready(name: str) -> bool:
    return bool(health(name)["ready"])


def health(name: str) -> Any:
    try:
        return get("/health", name)
    except urllib.error.HTTPError as unready:
        return json.load(unready)


try:
    users = found()
    accounts = {user: made["account"] for user, made in users.items()}
    use(accounts)
    carol = json.loads((TOWN / "carol/keys.json").read_text())
    halt(accounts | {"carol": carol["account"], "dave": carol["second_account"]})
finally:
    print("the logs are in", TOWN.parent)
    for name in reversed(list(nodes)):
        stop(name)
subprocess.run(["tar", "-C", TOWN, "--owner=0", "--group=0", "--sort=name", "-cJf", ARCHIVE, "."], check=True)
