"""Fuzzes the API from its own OpenAPI document. Run it under `ferry devnet --exec`."""

import html
import json
import os
import subprocess
import sys
from collections import Counter
from pathlib import Path
from urllib.request import urlopen

import pytest
from embit import ec
from jsonschema_rs import Draft202012Validator
from nacl.signing import SigningKey

from api import QUAY, call, open_address, submit, until

HERE = Path(__file__).parent
EXAMPLES = os.environ.get("FUZZ_EXAMPLES", "100")
SEED = os.environ.get("FUZZ_SEED", "1")
# A stream never ends, so the fuzzer would wait on it for good.
STREAMS = "/updates"
SHOP = "tquay16adfsqvzky9t042tlmfujeq88g8wzuhnm2nzxfd0qgdx3ac82ydq7x8dg9"


def wallet(*words):
    command = ["ferry", "wallet", *words, "--json", "--yes"]
    return json.loads(subprocess.check_output(command).splitlines()[-1])


@pytest.fixture
def known():
    """The names of an account with some history, and of some of that history.

    Each node gets new ones, since a sequencer may archive them while the relay is being fuzzed.
    """
    wallet("deposit", "2", "--again")
    wallet("withdraw", "1", "--again")
    account = wallet("balance")["account"]
    transfer = wallet("send", "0.1", SHOP, "--again")["request"]
    refund_key = ec.PrivateKey(os.urandom(32)).xonly()

    def newest(kind):
        return until(lambda: call(f"{QUAY}/v1/bridge/accounts/{account}/{kind}")["items"])[0]

    return {
        "account": account,
        "deposit": newest("deposits")["outpoint"],
        "withdrawal": newest("withdrawals")["id"],
        "request": submit(open_address(SigningKey.generate(), 0, refund_key))["id"],
        "transfer": transfer,
        "refund_key": refund_key.hex(),
    }


@pytest.mark.parametrize("node", ["relay", "sequencer"])
def test_the_api_keeps_to_its_document(node, known, tmp_path):
    url = os.environ["FERRY_DEVNET_RELAY_URL"] if node == "relay" else QUAY
    until(lambda: call(f"{url}/v1/requests/{known['request']}"))
    statuses = tmp_path / "statuses"
    environment = {"FUZZ_KNOWN": json.dumps(known), "FUZZ_STATUSES": statuses, "PYTHONPATH": HERE}
    fuzzer = [Path(sys.executable).with_name("schemathesis"), "--config-file"]
    fuzzer += [HERE / "schemathesis.toml", "run", f"{url}/openapi.json", "--checks", "all"]
    fuzzer += ["--exclude-path-regex", f"{STREAMS}$", "--max-examples", EXAMPLES, "--seed", SEED]
    fuzzer += ["--continue-on-failure", "--suppress-health-check", "too_slow"]
    subprocess.run(fuzzer, check=True, cwd=tmp_path, env=os.environ | environment)

    # Without this, a route that answered only with errors would pass.
    seen = Counter(statuses.read_text().splitlines())
    paths = [path for path in call(f"{url}/openapi.json")["paths"] if not path.endswith(STREAMS)]
    assert [path for path in paths if not seen[f"200 {path}"]] == ["/v1/requests"]
    print(f"{node}: {seen.total()} calls to {len(paths)} routes")


def test_the_examples_fit_their_schemas_and_the_page_shows_them():
    url = os.environ["FERRY_DEVNET_RELAY_URL"]
    document, page = call(f"{url}/openapi.json"), urlopen(f"{url}/docs").read().decode()
    examples = [
        (path, body["schema"], example)
        for path, methods in document["paths"].items()
        for operation in methods.values()
        for body in operation["responses"]["200"]["content"].values()
        for example in body.get("examples", {}).values()
    ]
    assert len(examples) >= 18
    for path, schema, example in examples:
        validator = Draft202012Validator({**schema, "components": document["components"]})
        assert validator.is_valid(example["value"]), f"{path}: run scripts/api-examples"
        assert html.escape(example["summary"]) in page
    assert "<script" not in page and "src=" not in page and 'href="http' not in page
