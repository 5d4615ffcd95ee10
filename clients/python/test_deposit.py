"""A deposit made with none of our code: embit builds the payment, and PyNaCl signs for Quay.

It uses only what docs/guide-integrating.md says, so it also shows that the guide is enough.
Run it under `ferry devnet --exec`.
"""

import hashlib
import json
import os
import time
import urllib.error
import urllib.request

from embit import ec, script
from embit.networks import NETWORKS
from embit.transaction import Transaction, TransactionInput, TransactionOutput
from nacl.signing import SigningKey

COIN = 100_000_000
PATIENCE_SECONDS = 180

with open(os.environ["FERRY_NETWORK"]) as file:
    PUBLIC = json.load(file)
QUAY = PUBLIC["quay_urls"][0]
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def call(url, body=None):
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(url, data, {"content-type": "application/json"})
    try:
        with HTTP.open(request, timeout=30) as answer:
            return json.load(answer)
    except urllib.error.HTTPError as error:
        if error.code in (404, 429, 503):
            return None
        raise AssertionError(error.read()) from error


def keelchain(method, *params):
    url = "http://" + PUBLIC["keelchain_url"].removeprefix("http://")
    answer = call(url, {"method": method, "params": params})
    assert not answer.get("error"), answer
    return answer["result"]


def until(look):
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not (found := look()):
        assert time.monotonic() < deadline, "gave up waiting"
        time.sleep(0.2)
    return found


def varint(number):
    low, rest = number & 0x7F, number >> 7
    return bytes([low | 0x80]) + varint(rest) if rest else bytes([low])


def blob(data):
    return varint(len(data)) + data


def open_address(key, roster, refund_key):
    """The signed request that makes Quay look out for an address."""
    account, nonce = bytes(key.verify_key), time.time_ns() // 1000
    action = b"\x01\x00" + varint(roster) + refund_key
    fields = blob(account) + varint(nonce) + varint(0) + action
    request_id = hashlib.sha256(blob(b"quay/request") + fields).digest()
    message = b"ferrybridge/quay/request" + bytes.fromhex(PUBLIC["network"]["id"]) + request_id
    return {
        "account": account.hex(),
        "nonce": nonce,
        "fee": 0,
        "action": {"bridge": {"open_address": {"roster": roster, "refund_key": refund_key.hex()}}},
        "signature": key.sign(message).signature.hex(),
    }


def pay(key, address, amount):
    """Spends a gift from the faucet as a segwit version 0 wallet would, with change first."""
    own = script.p2wpkh(key.get_public_key())
    own_address = own.address(NETWORKS["regtest"])
    gift = {"act": "faucet", "address": own_address, "amount": amount + COIN}
    call(os.environ["FERRY_WEB_URL"] + "/devnet", gift)
    [coin] = until(lambda: keelchain("scantxoutset", "start", [f"addr({own_address})"])["unspents"])
    payment = Transaction(
        vin=[TransactionInput(bytes.fromhex(coin["txid"]), coin["vout"])],
        vout=[
            TransactionOutput(COIN - 10_000, own),
            TransactionOutput(amount, script.address_to_scriptpubkey(address)),
        ],
    )
    sighash = payment.sighash_segwit(0, script.p2pkh_from_p2wpkh(own), amount + COIN)
    payment.vin[0].witness = script.witness_p2wpkh(key.sign(sighash), key.get_public_key())
    return keelchain("sendrawtransaction", payment.serialize().hex()) + ":1"


def test_a_deposit_built_by_embit_is_minted():
    keelchain_key, quay_key = ec.PrivateKey(os.urandom(32)), SigningKey.generate()
    account, refund_key = bytes(quay_key.verify_key).hex(), keelchain_key.xonly()
    query = f"account={account}&refund_key={refund_key.hex()}"
    offered = until(lambda: call(f"{QUAY}/v1/bridge/address?{query}"))
    opening = open_address(quay_key, offered["roster"], refund_key)
    assert "accepted" in call(f"{QUAY}/v1/requests", opening)["outcome"]

    outpoint = pay(keelchain_key, offered["address"], 2 * COIN)

    def minted():
        found = call(f"{QUAY}/v1/bridge/deposits/{outpoint}")
        return found and found["item"]["state"] == "minted" and found["item"]["minted"]

    amount = until(minted)
    assert 2 * COIN - 100_000 < amount < 2 * COIN
    assert call(f"{QUAY}/v1/accounts/{account}")["balance"] == amount
