import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import {
  Bridge,
  type MayHaveLandedError,
  parseCoins,
  ProofError,
  RejectedError,
  UnansweredError,
  UnreachableError,
  type Wallet,
} from "../../src/index.ts";
import { isWhole } from "../../src/answers.ts";
import { Node } from "../../src/quay/nodes.ts";
import { depositor, published, stranger, strangersAccount } from "../devnet.ts";
import { type Answer, type Call, doctored, forward, serve } from "../liar.ts";

const honest = published.quay_urls[0]!;
const { wallet: victim } = await depositor(parseCoins("1"));
const withdrawing = { address: victim.keys.address, amount: 50_000, feeMax: 100_000 };
for (let count = 0; count < 3; count++) await victim.withdraw(withdrawing);

const through = (urls: string[], timeoutMs = 60_000) =>
  new Bridge({ ...published, quay_urls: urls, index_urls: [] }, { timeoutMs });
const balance = (wallet: Wallet) => wallet.balance();
const deposits = (wallet: Wallet) => wallet.deposits();
const withdrawals = (wallet: Wallet) => wallet.withdrawals();
const send = (wallet: Wallet) => wallet.send(wallet.account, 1);
const votes = (json: any) => json.head.certificate.signatures;
const ZEROS = "0".repeat(64);

const lies: [string, (wallet: Wallet) => Promise<unknown>, (json: any) => unknown][] = [
  ["a larger balance", balance, (json) => (json.values[0].value = "ffffffff7f00")],
  ["no account at all", balance, (json) => (json.values[0].value = null)],
  ["a root of its own", balance, (json) => (json.head.header.state_root = ZEROS)],
  ["a later height", balance, (json) => (json.head.header.height += 1_000_000)],
  ["too few votes", balance, (json) => votes(json).splice(2)],
  ["one vote many times", balance, (json) => votes(json).fill(votes(json)[0])],
  ["a vote under another's name", balance, (json) => (votes(json)[0][1] = votes(json)[1][1])],
  ["nonsense", balance, (json) => (json.head = 7)],
  ["a larger mint", deposits, (json) => (json.items[0].minted += 1)],
  ["a deposit under a second name", deposits, (json) => (json.items[0].outpoint += "0")],
  ["one deposit twice", deposits, (json) => json.items.push(json.items[0])],
  ["another address", withdrawals, (json) => (json.items[0].address = stranger().address)],
  ["a withdrawal that came back", withdrawals, (json) => (json.items[0].state = "reclaimed")],
  ["the newest withdrawal left out", withdrawals, (json) => json.items.shift()],
  ["a middle withdrawal left out", withdrawals, (json) => json.items.splice(1, 1)],
  ["the oldest withdrawal left out", withdrawals, (json) => json.items.pop()],
  ["another outcome", send, (json) => (json.encoded_outcome = "01000000")],
];

for (const [lie, ask, tell] of lies) {
  test(`a node that gives ${lie} is caught, and an honest one is asked`, async (context) => {
    let isLying = false;
    const liar = await serve(context, async (call) => {
      const answer = await forward(honest, call);
      if (isLying && answer.status === 200) tell(answer.json);
      return answer;
    });
    await ask(through([liar]).wallet(victim.keys));
    isLying = true;
    await assert.rejects(ask(through([liar]).wallet(victim.keys)), ProofError);
    await ask(through([liar, `${liar}/.`, honest]).wallet(victim.keys));
  });
}

test("a read never goes back, even for a later run of the program", async (context) => {
  let old: Answer | undefined;
  const replay = async (call: Call) =>
    call.url.pathname === "/v1/rows"
      ? (old ??= await forward(honest, call))
      : forward(honest, call);
  const quay_urls = [await serve(context, replay)];
  const bridge = through(quay_urls);
  await bridge.wallet(victim.keys).balance();
  await send(bridge.wallet(victim.keys));
  const again = new Bridge({ ...published, quay_urls }, { storage: bridge.storage });
  await assert.rejects(again.wallet(victim.keys).balance(), /before \d+/);
});

test("a node that denies a withdrawal is not believed", async (context) => {
  const { id } = (await victim.withdrawals()).items[0]!;
  for (const json of [{}, { code: "not_found" }]) {
    const denier = await serve(context, async (call) =>
      call.url.pathname.includes("withdrawals") ? { status: 404, json } : forward(honest, call),
    );
    await assert.rejects(through([denier], 2_000).withdrawal(id), UnreachableError);
  }
});

test("a request whose answer is lost is kept, and resuming pays it once", async (context) => {
  const swallower = await serve(context, (call) => forward(honest, call).then(() => null));
  const [cut, shop] = [through([swallower], 2_000), strangersAccount()];
  await assert.rejects(cut.wallet(victim.keys).send(shop, 7), UnreachableError);

  const bridge = new Bridge(published, { storage: cut.storage });
  const wallet = bridge.wallet(victim.keys);
  assert.equal((await wallet.resume()).length, 1);
  assert.deepEqual([await bridge.balance(shop), wallet.pending], [7, []]);
});

test("until then that payee is not paid again, though others are", async (context) => {
  let isCut = true;
  const swallower = await serve(context, async (call) => {
    const answer = await forward(honest, call);
    return isCut ? null : answer;
  });
  const [cut, shop] = [through([swallower], 2_000), strangersAccount()];
  await assert.rejects(cut.wallet(victim.keys).send(shop, 7), UnreachableError);

  isCut = false;
  const bridge = new Bridge(published, { storage: cut.storage });
  const wallet = bridge.wallet(victim.keys);
  await assert.rejects(wallet.send(shop, 7), UnansweredError);
  await wallet.send(strangersAccount(), 1);
  await wallet.resend(wallet.unanswered[0]!);
  await assert.rejects(wallet.send(shop, 7), UnansweredError, "nobody has been told yet");
  await wallet.resume();
  await Promise.all([wallet.send(shop, 1), wallet.send(shop, 1)]);
  assert.equal(await bridge.balance(shop), 9);
});

test("a network file with a forger's keys gives no address", async () => {
  const operators = { ...published.roster.operators, 0: stranger().refundKey };
  const forged = new Bridge({ ...published, roster: { ...published.roster, operators } });
  await assert.rejects(forged.wallet(victim.keys).depositAddress(), /may be forged/);
});

test("a lie in any one field is caught, or changes only what is a node's word", async (context) => {
  const { id } = (await victim.withdrawals()).items[0]!;
  const { address } = victim.keys;
  const questions: [(bridge: Bridge) => Promise<any>, string[]][] = [
    [(bridge) => bridge.limits(), ["withdrawal_min", "deposit_min", "request_fee"]],
    [(bridge) => bridge.quoteDeposit(1e8), ["amount", "refund_blocks"]],
    [(bridge) => bridge.quoteWithdrawal(1e6, address), ["amount", "parts", "reclaim_blocks"]],
    [(bridge) => bridge.withdrawal(id), ["id", "address", "amount", "fee", "state", "txid"]],
  ];
  for (const [ask, settled] of questions) {
    let json: unknown;
    const liar = await serve(context, async (call) => {
      if (!call.url.pathname.startsWith("/v1/bridge")) return forward(honest, call);
      return { status: 200, json: (json ??= (await forward(honest, call)).json) };
    });
    const bridge = through([liar]);
    const truth = await ask(bridge);
    // This leaves out the pause after each lie, of which there are hundreds.
    bridge.quay.nodes.ask = (_, question) => question(new Node(liar, AbortSignal.timeout(60_000)));
    for (const [lie, told] of doctored(json)) {
      json = told;
      const found = await ask(bridge).catch(() => truth);
      for (const [name, value] of Object.entries(truth)) {
        if (settled.includes(name)) assert.equal(found[name], value, lie);
        if (name.startsWith("blocks_since_") || ["fast_blocks", "promised_blocks"].includes(name))
          assert.ok(isWhole(found[name] ?? 0), lie);
        else if (typeof value === "number") assert.ok(isWhole(found[name]), lie);
        else if (name.startsWith("operators_"))
          assert.ok([true, false, null].includes(found[name]), lie);
        else assert.equal(typeof found[name], typeof value, lie);
      }
    }
  }
});

/** A wallet whose one node passes every call on, and says "no" to those that `denies` picks. */
async function denied(context: TestContext, denies: (call: Call) => boolean) {
  const denier = await serve(context, async (call) => {
    const answer = await forward(honest, call);
    return denies(call) ? { status: 422, json: { message: "try again" } } : answer;
  });
  return through([denier]);
}

test("a node that passes a payment on and denies it can't get it made twice", async (context) => {
  let isLying = true;
  const bridge = await denied(
    context,
    ({ url }) => isLying && url.pathname.startsWith("/v1/requests"),
  );
  const shop = strangersAccount();
  // Each try is by a new wallet, as after a page is loaded again.
  const pay = () => bridge.wallet(victim.keys).send(shop, 7);
  await assert.rejects(pay(), /may or may not have been carried out/);
  await assert.rejects(pay(), /may have landed/);
  assert.equal(await bridge.balance(shop), 7);

  isLying = false;
  await bridge.wallet(victim.keys).send(strangersAccount(), 1);
  await assert.rejects(pay(), /may have landed/, "a loop that tries until it succeeds");
  await pay().catch((error: MayHaveLandedError) => error.dismiss());
  await pay();
  assert.equal(await bridge.balance(shop), 14, "a user who has been told can pay again");
});

test("nor can one that holds it back until the second try has landed", async (context) => {
  let held: Call | undefined;
  const holder = await serve(context, async (call) => {
    if (held || call.url.pathname !== "/v1/requests") return forward(honest, call);
    held = call;
    return { status: 422, json: { message: "try again" } };
  });
  const [bridge, shop] = [through([holder]), strangersAccount()];
  await assert.rejects(bridge.wallet(victim.keys).send(shop, 7), RejectedError);
  await bridge.wallet(victim.keys).send(shop, 8);
  await forward(honest, held!);
  assert.equal(await bridge.balance(shop), 8);
});

test("a withdrawal that is confirmed is never reported as rejected", async (context) => {
  const bridge = await denied(context, ({ url }) => url.pathname === "/v1/rows");
  assert.equal((await bridge.wallet(victim.keys).withdraw(withdrawing)).length, 1);
});
