# One authenticated channel between members

## The problem

A member signed each call, and nobody signed answers. A coordinator accuses a signer whose share is bad, so anyone on a link could flip a bit and have an honest member suspended.
An operator also followed Quay as a stranger, and [hundreds of addresses could crowd it out](bugs/K36-many-addresses.md). A released bridge had to get the cure with no new ceremony.

## Options

| option | why, or why not |
| --- | --- |
| Sign answers too | It doubles the signatures, keeps [the memory of replays](bugs/K37-handshakes-and-replays.md), and does nothing for following. |
| Require `https://` | Every member would need a host name and a certificate, and any authority could speak for it. It proves no caller. |
| Noise | Its keys are X25519, which Quay doesn't list. It would be a second library, with framing of our own under HTTP/2. |
| TLS with an Ed25519 key that the member's key signs, as in libp2p | It works, with two signatures in each handshake and a certificate format to parse. |
| **TLS 1.3, with the handshake signed by the Keelchain key itself** | Chosen. rustls lets its user supply the signature, so this is BIP 340 under a number for private use. The "certificate" is the 32-byte key that the roster already has. |

It shares the API port, and ALPN tells it from `https://`. Sessions aren't resumed, so each connection proves its key afresh. The signed hash has its own prefix, so it is no sighash.

- **A handshake proves a key, and each call is judged by the state.** So a replaced key loses its rights on connections that are open, and a node that was behind learns of a newcomer without a new one.
- **A caller takes only the key that its state lists for the seat.** That replaces naming the recipient in a signature. The network's id is in each call, since a key may sit on two bridges.
- **A follower takes any key.** Blocks prove themselves, and one that is far behind doesn't know a new sequencer's key.
- **Every server speaks it**, with a made-up key if it has none. The other way was for followers to fall back to plain HTTP, a second path that would seldom run.
- **Users' requests that an operator passes on stay outside it**, so they can't use up the operator's room.

A member is a stranger until it has shaken hands, and [a full node didn't let it](bugs/N721-full-node-keeps-members-out.md).

## It saves no CPU

We expected a gain, since an idle cluster signs and checks 156 heartbeats a second. **That guess was wrong.** The signatures were under 2% of the idle cost, and encrypting calls and blocks costs as much.

These are 12 sequencers and 40 operators, in the dev profile on a shared machine, with the builds in turn. The idle runs had no traffic for about 20 s, on 8 cores. The others were `peak.toml` at `--load 0.5` for 6 blocks, on 12.

| | signed calls | the channel |
| --- | ---: | ---: |
| Idle: members' CPU seconds | 19.5, 17.7, 18.5 | 20.5, 17.7, 21.0 |
| Half the peak: the same | 81, 76, 74 | 74, 83, 81 |
| Idle: `perf` samples in libsecp256k1, of about 29,000 | 483 | 84 |
| The same in rustls and AWS-LC | 59 | 753 |
| Half the peak: samples in libsecp256k1 on the nodes' threads, of about 90,000 | 8,753 | 7,958 |
| The same in rustls and AWS-LC | 94 | 780 |

The totals are within each other's spread. By the samples, it costs 1% when idle and nothing under load. The later build also had a few unrelated commits.
Half of the idle cost is in the kernel (31%) and tokio (18%), so what would lower it is fewer wake-ups.

## Costs and limits

- A new connection takes two round trips in place of one, so it has 4 s in place of 2.
- A proxy in front of a member must pass TCP through.
- Someone on a link can still cut it. That looks like an outage, and a sequencer that can't reach a signer accuses it as for any other. Nothing can tell those apart.
- Operators' calls to each other, for vetoes, attestations and vouching, joined the channel [later](bugs/U34-operators-calls-are-readable.md).
