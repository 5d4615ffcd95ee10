"""`ferry wallet` with embit as its hardware wallet, and on a terminal. Run it under `ferry devnet --exec`."""

import json
import os
import pty
import subprocess
from pathlib import Path

import pytest
from embit import bip32
from embit.descriptor import Descriptor
from embit.descriptor.checksum import add_checksum
from embit.networks import NETWORKS
from embit.psbt import PSBT

from api import call, keelchain, until

COIN = 100_000_000
REGTEST = NETWORKS["regtest"]
PASSPHRASE = "seven herons on a quay"


@pytest.fixture
def wallet(tmp_path):
    """Runs a command on a wallet of the test's own, and returns its JSON."""

    def run(*words, stdin=subprocess.DEVNULL, passphrase=None):
        env = {**os.environ, "FERRY_WALLET": str(tmp_path / "wallet.json")}
        if passphrase:
            env["FERRY_PASSPHRASE_FILE"] = str(tmp_path / "passphrase")
            (tmp_path / "passphrase").write_text(passphrase)
        command = ["ferry", "wallet", "--json", *words]
        done = subprocess.run(command, env=env, stdin=stdin, stdout=subprocess.PIPE, timeout=180)
        printed = json.loads(done.stdout)
        assert (done.returncode != 0) == ("error" in printed), printed
        return printed

    return run


def fund(address, amount=2 * COIN):
    gift = {"act": "faucet", "address": address, "amount": amount}
    call(os.environ["FERRY_WEB_URL"] + "/devnet", gift)
    until(lambda: unspent(f"addr({address})"))


def unspent(descriptor):
    return keelchain("scantxoutset", "start", [descriptor])["unspents"]


def test_embit_signs_a_deposit_and_a_refund_with_a_key_that_the_wallet_never_has(wallet, tmp_path):
    root = bip32.HDKey.from_seed(os.urandom(32), version=REGTEST["xprv"])
    xpub = root.derive("m/86h/1h/0h").to_public()
    signer = add_checksum(f"tr([{root.my_fingerprint.hex()}/86h/1h/0h]{xpub}/<0;1>/*)")
    own = wallet("new", "--no-passphrase", "--signer", signer)["keelchain_address"]
    assert own == Descriptor.from_string(signer).derive(0).address(REGTEST)
    fund(own)
    change = [Descriptor.from_string(signer).derive(nth, branch_index=1).address(REGTEST) for nth in range(2)]

    def sign(exported):
        psbt = PSBT.from_string(exported["psbt"])
        assert psbt.sign_with(root) == len(psbt.inputs) and psbt.fee() == exported["fee"]
        # A hardware wallet hides the output that it can derive, so only the change may have a path.
        for output in psbt.outputs:
            assert bool(output.taproot_bip32_derivations) == (output.script_pubkey.address(REGTEST) in [own, *change])
        return psbt

    # No deposit address is shown until the signer has signed for a refund leaf.
    assert "refund --trial" in wallet("deposit")["error"]
    trial = wallet("refund", "--trial")
    assert "no good signature" in wallet("broadcast", trial["psbt"])["error"]
    assert "refund --trial" in wallet("deposit", "1", "--psbt")["error"]
    assert wallet("broadcast", str(sign(trial)))["signs_refunds"]

    # This one is too small to be swept, so it times out while the other is minted.
    address = wallet("deposit")["address"]
    assert "smallest deposit" in wallet("pay", "0.0005", address, "--psbt")["error"]
    fund(address, 50_000)
    [small] = unspent(f"addr({address})")
    wallet("broadcast", "--yes", str(sign(wallet("pay", "0.0005", own, "--psbt"))))
    until(lambda: [len(unspent(f"addr({address})")) for address in [own, change[0]]] == [1, 1])
    assert "add --psbt" in wallet("deposit", "1", "--yes")["error"]
    (tmp_path / "signed.psbt").write_bytes(sign(wallet("deposit", "1", "--psbt")).serialize())
    wallet("broadcast", "--yes", str(tmp_path / "signed.psbt"))
    until(lambda: wallet("balance")["quay"] > 0.999 * COIN)

    exported = wallet("descriptors")
    assert Descriptor.from_string(exported["keelchain"]).derive(0).address(REGTEST) == own
    assert add_checksum(f"addr({address})") in exported["deposits"]

    [refund] = until(lambda: wallet("refund", "--psbt")["refunds"])
    assert refund["deposit"] == f"{small['txid']}:{small['vout']}"
    assert "no good signature" in wallet("broadcast", "--yes", refund["psbt"])["error"]
    txid = wallet("broadcast", "--yes", str(sign(refund)))["txid"]
    [back] = until(lambda: [it for it in unspent(f"addr({own})") if it["txid"] == txid])
    assert round(back["amount"] * COIN) == 50_000 - refund["fee"]


def test_nothing_is_paid_without_a_yes(wallet):
    own = wallet("new", "--no-passphrase")["keelchain_address"]
    fund(own)
    assert "add --yes" in wallet("pay", "1", own)["error"]
    assert "add --yes" in wallet("deposit", "1", "--fast")["error"]
    assert "add --yes" in wallet("withdraw", "1")["error"]
    assert "add --yes" in wallet("send", "1", wallet("balance")["account"])["error"]
    keyboard, terminal = pty.openpty()
    os.write(keyboard, b"\n")
    assert wallet("pay", "1", own, stdin=terminal)["error"] == "nothing was sent"
    assert wallet("balance")["keelchain"] == 2 * COIN
    os.write(keyboard, b"y\n")
    assert wallet("pay", "1", own, stdin=terminal)["amount"] == COIN


def test_a_wallet_is_encrypted_unless_its_user_says_otherwise(wallet, tmp_path):
    assert "--no-passphrase" in wallet("new")["error"]
    made = wallet("new", passphrase=PASSPHRASE)
    is_in_clear = lambda: made["mnemonic"] in (tmp_path / "wallet.json").read_text()
    assert wallet("balance", passphrase=PASSPHRASE)["account"] == made["account"]
    assert not is_in_clear()
    assert "FERRY_PASSPHRASE_FILE" in wallet("balance")["error"]
    assert "passphrase is wrong" in wallet("decrypt", passphrase="eight herons on a quay")["error"]
    wallet("decrypt", passphrase=PASSPHRASE)
    assert is_in_clear() and wallet("balance")["account"] == made["account"]
    wallet("encrypt", passphrase=PASSPHRASE)
    assert not is_in_clear()


def test_words_that_are_pasted_on_a_terminal_are_read_past_an_empty_line(tmp_path: Path) -> None:
    vectors = json.loads((Path(__file__).parents[2] / "testing/wallet-vectors.json").read_text())
    [case] = [it for it in vectors["words"] if "\n\n" in it["text"]]
    child, keyboard = pty.fork()
    if child == 0:
        os.execvp("ferry", ["ferry", "wallet", "restore", "--no-passphrase", "--wallet", str(tmp_path / "wallet.json")])
    os.read(keyboard, 1024)
    os.write(keyboard, case["text"].encode() + b"\n\n")
    assert os.waitpid(child, 0)[1] == 0
    assert json.loads((tmp_path / "wallet.json").read_text())["mnemonic"] == case["mnemonic"]
