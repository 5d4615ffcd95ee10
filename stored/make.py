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
USERS = ["alice", "bob", "erin", "fred", "exchange", "till"]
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
deposit_addresses: dict[str, str] = {}
keelchain_payments: dict[str, Any] = {}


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


def pay(to: str, coins: float, is_mined: bool = True) -> None:
    control("faucet", payments=[{"address": to, "units": round(coins * COIN)}], confirm=is_mined)


def open_address(party: str, speed: str) -> None:
    words = run(party, f"wallet deposit --{speed}").split()
    deposit_addresses[party] = next(word for word in words if word.startswith("bcrt1")).strip(".,:")


def pay_on_keelchain(key: str) -> None:
    """Has each kind of wallet pay the same key."""
    cold = json.loads((TOWN / "carol/keys.json").read_text())["cold_address"]
    line = f"wallet pay 0.21 {cold} --id {key} --yes --json"
    keelchain_payments[key] = {"line": line, "answer": json.loads(run("alice", line))}
    typescript(key, cold)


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
        "relay2": f'genesis_file = "genesis"\napi_listen = "{address("relay2")}"\nupstream = {quay}\nindex = true\n',
        "lender": f'key_file = "key"\ngenesis_file = "genesis"\nlisten = "{address("lender")}"\n'
        f'quay_urls = {quay}\n',
        "watcher": f'key_file = "key"\nnetwork_file = "network.json"\nlisten = "{address("watcher")}"\n'
        f"quay_urls = {quay}\n",
    }
    (folder("relay") / "shop.secret").write_text("whsec_" + "A" * 43 + "=\n")
    for party, config in configs.items():
        role = party.rstrip("2")
        (folder(party) / f"{role}.toml").write_text(f'data_dir = "data"\n{keelchain}\n{config}')
        if role != "watcher":
            shutil.copy(TOWN / "s0/genesis", folder(party))
        if role != "relay":
            run(role, "keys new key")
    shop = HTTPServer((HOST, int(address("shop").split(":")[1])), Shop)
    threading.Thread(target=shop.serve_forever, daemon=True).start()
    for party in SEQUENCERS + OPERATORS + list(configs):
        start_node(party)
    for party in SEQUENCERS + ["relay", "relay2"]:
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


def sign_as_owners(file: str) -> None:
    for owner in ["wallet", "ben"]:
        run("exchange", f"wallet --wallet {owner}.json sign {file} --yes")


def leave_a_withdrawal_unpaid() -> None:
    """Has the till reclaim a payout while the operators are away."""
    until(lambda: all(it["state"] == "paid" for it in items("withdrawal")))
    for party in OPERATORS:
        stop(party)
    cold = json.loads((TOWN / "carol/keys.json").read_text())["cold_address"]
    order("till", "returned", 20, to=cold, amount=12_000_000, fee_max=1_000_000)
    time.sleep(13)
    run("till", "wallet reclaim --yes")
    until(lambda: service("till", "/v1/payouts/returned")["state"] == "returned")
    payouts["till"]["returned"]["answer"] = service("till", "/v1/payouts/returned")
    for party in OPERATORS:
        start_node(party)
        until(partial(is_ready, party))


def save_documents(accounts: dict[str, str]) -> None:
    """Writes what users keep as evidence, and a request that is signed and never submitted."""
    for party in ["bob", "exchange"]:
        (folder(party) / "statement.json").write_text(run(party, "wallet statement --json"))
    run("bob", "wallet reserves reserves.json --challenge audit")
    run("exchange", f"wallet send 0.9 {accounts['bob']} --unsigned large.json --yes")
    sign_as_owners("large.json")


def do_business(accounts: dict[str, str]) -> None:
    """Gives the exchange a policy and customers, and each service payouts that are final."""
    exchange, bob = accounts["exchange"], accounts["bob"]
    for party in ["exchange", "till"]:
        run("alice", f"wallet send --yes 1 {accounts[party]} --id capital-of-{party}")
    new = f"new --account {exchange} --json"
    made = (json.loads(run("exchange", f"wallet --wallet {it}.json {new}")) for it in ["ben", "hot", "next"])
    ben, hot, next_hot = (it["key"] for it in made)
    owners = f"--owner {run('exchange', 'wallet key').strip()} --owner {ben}"
    run("exchange", f"wallet policy set --yes --threshold 2 {owners} --hot-key {hot} --daily-limit 0.8")
    (folder("exchange") / "rows.csv").write_text(f"id,address,coins\nrow-a,{bob},0.011\nrow-b,{bob},0.012\n")
    run("exchange", "wallet --wallet hot.json pay-batch rows.csv --yes")
    serve("exchange", "hot.json")
    serve("till", "wallet.json")
    customers = service("exchange", "/v1/addresses", {"references": ["ann", "ben"]})
    deposit_addresses.update(zip(["ann", "ben"], customers["addresses"], strict=True))
    pay(deposit_addresses["ann"], 1)
    cold = json.loads((TOWN / "carol/keys.json").read_text())["keelchain_address"]
    order("exchange", "paid", 20, to=bob, amount=1_300_000, memo="paid", reference="ann")

    stop("exchange")
    run("exchange", f"wallet rotate {next_hot} --old {hot} --unsigned rotation.json --yes")
    sign_as_owners("rotation.json")
    run("exchange", "wallet submit rotation.json")
    (folder("exchange") / "hot.json").rename(folder("exchange") / "replaced.json")
    (folder("exchange") / "next.json").rename(folder("exchange") / "hot.json")
    (folder("exchange") / "large.csv").write_text(f"id,address,coins\nrow-c,{bob},0.019\nrow-stopped,{bob},0.79\n")
    stopping = command("wallet --wallet hot.json pay-batch large.csv --yes")
    subprocess.run(stopping, cwd=folder("exchange"), env=ENV, check=False, timeout=120)
    run("exchange", f"wallet --wallet hot.json send --yes 0.017 {bob} --id by-hand")
    serve("exchange", "hot.json")
    deposit_addresses["cy"] = service("exchange", "/v1/addresses", {"references": ["cy"]})["addresses"][0]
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
    open_address("erin", "fast")
    open_address("fred", "slow")
    pay(deposit_addresses["fred"], 0.0005)
    pay_on_keelchain("buried")
    do_business(accounts)
    until(lambda: all(it["state"] == "minted" for it in items("deposit") if it["value"] > 50_000))
    leave_a_withdrawal_unpaid()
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
    pay(deposit_addresses["erin"], 0.4, is_mined=False)
    pay(deposit_addresses["ben"], 0.45, is_mined=False)
    mine(1)
    # This indexer misses the last few Keelchain blocks.
    stop("relay2")
    # Quay has too few stake outputs for this one, so it waits while operators donate more.
    pay(deposit_addresses["fred"], 260, is_mined=False)
    mine(1)
    run("alice", "wallet deposit 0.7 --yes --no-wait")
    mine(1)
    save_documents(accounts)
    # These two are away at the halt, and miss the last blocks.
    stop("s3")
    stop("o2")
    run("alice", "wallet withdraw 0.4 --yes --no-wait")
    order("exchange", "accepted", 20, to=carol["cold_address"], amount=11_000_000, fee_max=1_000_000)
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
    feed, states = service("exchange", "/v1/feed"), ["pending", "accepted", "paid", "failed", "stopped"]
    listed = {state: service("exchange", f"/v1/payouts?state={state}")["payouts"] for state in states}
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
    answers |= {"payouts": payouts, "listed_payouts": listed, "feed": feed}
    answers["policy"] = json.loads(run("exchange", "wallet policy show --json"))

    # The halting block plans these, and nobody signs their Sweep.
    for party, coins in [("erin", 0.35), ("cy", 0.25), ("erin", 0.0006)]:
        pay(deposit_addresses[party], coins, is_mined=False)
    mine(1)
    until(lambda: all("unknown_rules" in health(it)["alarms"] for it in ["s0", "s1", "s2", "o0", "o1", "relay"]))
    answers["health"] = {it: health(it) for it in ["s0", "s1", "o0", "o1"]}
    pay_on_keelchain("unmined")
    answers |= {"deposit_addresses": deposit_addresses, "keelchain_payments": keelchain_payments}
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
