"""A deposit that another language's Bitcoin library builds. Run it under `ferry devnet --exec`."""

import os

from embit import bech32, ec, script
from embit.networks import NETWORKS
from embit.transaction import Transaction, TransactionInput, TransactionOutput
from nacl.signing import SigningKey

from api import QUAY, call, keelchain, open_address, submit, until

COIN = 100_000_000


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
    words = bech32.convertbits(bytes(quay_key.verify_key), 8, 5)
    account = bech32.bech32_encode(bech32.Encoding.BECH32M, "tquay", words)
    refund_key = keelchain_key.xonly()
    query = f"account={account}&refund_key={refund_key.hex()}"
    offered = until(lambda: call(f"{QUAY}/v1/bridge/address?{query}"))
    opening = open_address(quay_key, offered["roster"], refund_key)
    assert "accepted" in submit(opening)["outcome"]

    outpoint = pay(keelchain_key, offered["address"], 2 * COIN)

    def minted():
        found = call(f"{QUAY}/v1/bridge/deposits/{outpoint}")
        return found and found["item"]["state"] == "minted" and found["item"]["minted"]

    amount = until(minted)
    assert 2 * COIN - 100_000 < amount < 2 * COIN
    assert call(f"{QUAY}/v1/accounts/{account}")["balance"] == amount
