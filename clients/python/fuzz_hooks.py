"""Steers the fuzzer towards things that exist, since it could never guess a 32-byte name."""

import json
import os
import re
import zlib

import schemathesis

KNOWN = json.loads(os.environ["FUZZ_KNOWN"])
HEX32 = re.compile("[0-9a-fA-F]{64}")
ACCOUNT = re.compile("t?quay1[02-9ac-hj-np-z]{58}")
OUTPOINT = re.compile("[0-9a-fA-F]{64}(:|%3A)(0|[1-9][0-9]{0,8})")
# No devnet gets this high in a test.
FAR_HEIGHT = 10**6
MAY_REJECT = ("/v1/requests", "/v1/bridge/address", "/v1/bridge/quotes/")
# No schema says which ids a type of page has, or which kinds a list has.
MAY_REJECT += ("/v1/history/",)


def one_in(count, value):
    return zlib.crc32(str(value).encode()) % count == 0


def is_u64(value):
    return bool(re.fullmatch("[0-9]+", str(value))) and int(value) < 2**64


def without_points(value):
    """To a schema 5.0 is an integer. The API refuses it, since it most likely means 5 coins."""
    if isinstance(value, dict):
        return {name: without_points(field) for name, field in value.items()}
    if isinstance(value, list):
        return [without_points(item) for item in value]
    return int(value) if isinstance(value, float) and value.is_integer() else value


@schemathesis.hook
def before_call(ctx, case, kwargs):
    """Swaps some valid values for other valid ones. An invalid one is never touched."""
    path, names, query = case.operation.path, case.path_parameters or {}, case.query or {}
    # A schema can't describe a checksum.
    for fields in (names, query if isinstance(query, dict) else {}):
        for name, value in fields.items():
            if name in ("id", "account") and isinstance(value, str) and ACCOUNT.fullmatch(value):
                fields[name] = KNOWN["account"]
    for name, value in names.items():
        if one_in(4, value):
            continue
        if "/requests/" in path and HEX32.fullmatch(str(value)):
            names[name] = KNOWN["request"]
        elif path.endswith("/proof") and HEX32.fullmatch(str(value)):
            names[name] = KNOWN["transfer"]
        elif "/deposits/" in path and OUTPOINT.fullmatch(str(value)):
            names[name] = KNOWN["deposit"]
        elif "/withdrawals/" in path and is_u64(value):
            names[name] = KNOWN["withdrawal"]
    if path == "/v1/history/{type}/{id}" and names.get("id") and not one_in(4, names["id"]):
        known = KNOWN | {"transaction": KNOWN["deposit"][:64], "block": 1, "keelchain_block": 1}
        names["id"] = str(known.get(str(names.get("type")), names["id"]))
    # A height that the node hasn't reached costs a second's wait, and hides the rest of the route.
    if isinstance(query, dict) and is_u64(height := query.get("min_height")):
        if int(height) < FAR_HEIGHT or not one_in(16, height):
            query["min_height"] = 1
    if isinstance(case.body, dict):
        case.body = without_points(case.body)
    # A schema can't say that a key must be a point on the curve, and half of all are not.
    for action in ("open_address", "open_address_for", "open_address_with"):
        try:
            plain = case.body["action"]
            while "keyed" in plain:
                plain = plain["keyed"]["action"]
            opening = plain["bridge"][action]
            if HEX32.fullmatch(opening["refund_key"]):
                opening["refund_key"] = KNOWN["refund_key"]
        except (KeyError, TypeError):
            pass


@schemathesis.hook
def after_call(ctx, case, response):
    # The fuzzer also tries other methods, and CORS answers OPTIONS with 200 on every route.
    if case.method.upper() != case.operation.method.upper():
        return
    with open(os.environ["FUZZ_STATUSES"], "a") as file:
        file.write(f"{response.status_code} {case.operation.path}\n")


@schemathesis.check
def refuses_only_with_cause(ctx, response, case):
    query = case.query if isinstance(case.query, dict) else {}
    if response.status_code == 503:
        assert response.json()["code"] == "behind" and int(query["min_height"]) >= FAR_HEIGHT
    if response.status_code == 410:
        assert case.operation.path == "/v1/requests" and response.json()["code"] in ("expired", "undetermined")
    if response.status_code == 422:
        assert case.operation.path.startswith(MAY_REJECT) or "cursor" in query
