"""Calling a devnet with no code of ours: only what docs/guides/integrating.md says."""

import hashlib
import json
import os
import secrets
import time
import urllib.error
import urllib.request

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
        problem = error.read()
        if error.code in (429, 503) or json.loads(problem)["code"] == "not_found":
            return None
        raise AssertionError(problem) from error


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
    account, nonce, expiry_s = bytes(key.verify_key), secrets.randbits(52), int(time.time()) + 120
    action = b"\x01\x00" + varint(roster) + refund_key + b"\x00"  # No advances.
    fields = blob(account) + varint(nonce) + varint(expiry_s) + varint(0) + action
    request_id = hashlib.sha256(blob(b"quay/request/2") + fields).digest()
    message = blob(b"ferrybridge/quay/request") + bytes.fromhex(PUBLIC["network"]["id"]) + request_id
    return {
        "account": account.hex(),
        "nonce": nonce,
        "expiry_s": expiry_s,
        "fee": 0,
        "action": {"bridge": {"open_address": {"roster": roster, "refund_key": refund_key.hex()}}},
        "signature": key.sign(message).signature.hex(),
    }


def submit(request):
    """Sends the same request until a block holds it."""

    def confirmed():
        answer = call(f"{QUAY}/v1/requests", request)
        return answer and answer["status"] == "confirmed" and answer

    return until(confirmed)
