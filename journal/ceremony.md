# Founding a bridge with no shared secret

## The problem

Until now one process made every key, signed the first lots' graphs with the joint secret, and wrote each node's key to
disk in the clear. That suits tests, which found 8,000 lots in seconds. But whoever ran that process could empty the vault.

## What the ceremony has to sign

The hard part is the bonds. They are coins on Quay, so promise 1 wants lots behind them, and a lot's graph must be signed
before its coins go in.

| option | rounds of files | what goes wrong |
| --- | ---: | --- |
| Operators fund the first lots in one joint transaction | 6: cards, inputs, nonces, shares, funding signatures, genesis | A secret nonce has to survive between two commands, and so on disk, where a restored backup would use it twice. One party that walks away after the funding locks everyone's bond. |
| Each operator pays its bond to the covenant, and graphs are signed after launch | 2 | The coins are in before their graph, so one signer can hold them to ransom. |
| **The vault starts empty, and bonds are deposited like any other coins** | 2: cards, deed | Operators are unbonded for the first few blocks. |

We chose the last. It signs nothing but cards, and the bonds take the deposit path, with its refund, that is tested most. What an
abandoned ceremony loses is the organiser's payment for the batons and Quay's seeds. An unbonded operator still stakes on each claim.

We first planned a last round in which everyone signs the genesis. It adds nothing: the network's id is the genesis' digest, and
every vote and request is signed for that id, so founders with different ones can't work together. Signatures also can't show what
matters most, which is that the 40 cards belong to 40 parties. People have to tell each other the id.

The deed names no block. Each founder looks the funding up on its own node, and waits until it is 11 deep, so that both blocks in
the genesis are past any reorg and all derive the same one.

## Keys at rest

A key file is an `age` file under a passphrase, and so can be opened without this program. Putting Argon2 and an AEAD together
ourselves would have saved dependencies, but made a format of our own for the one file that can't be replaced. The cost of a guess is fixed
(scrypt, 256 MiB). The library's default times the machine instead, and refuses a file that seems too slow, so a key made on a
laptop might not open on a busy server.

A thousand test nodes can't each spend 256 MiB on starting, so unencrypted keys remain as *test keys*. A flag in the genesis says whether
the network is a devnet. It is under the network's id, so no setting of one node can turn it on. Outside a devnet a node refuses a test
key, and `ferry cheat` refuses any other kind.

## Admin calls

A token on an admin port was the obvious design, and would be a second secret to guard. Instead a node has no admin port. All that an
administrator can ask for is a request on Quay, signed with the member's key and checked by every sequencer.

```
cargo test --release -p ferry --test cluster_ceremony
```
