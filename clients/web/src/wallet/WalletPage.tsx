import { isEncrypted, type Keys } from "@ferrybridge/client";
import { useEffect, useMemo, useState } from "preact/hooks";
import { DevnetControls } from "../DevnetControls.tsx";
import { linkToPayIn } from "../model/invoice.ts";
import {
  chooseAccount,
  chosenAccount,
  forgetWords,
  keysIn,
  lastLock,
  lockEveryTab,
  replaceWords,
  savedWords,
  saveWords,
} from "../model/saved.ts";
import { useSite } from "../site.ts";
import { useFocus } from "../ui/hooks.ts";
import { Notice } from "../ui/parts.tsx";
import { Tabs } from "../ui/Tabs.tsx";
import { useAccount } from "./account.ts";
import { Balances } from "./Balances.tsx";
import { Crossings, Due, useCrossings } from "./Crossings.tsx";
import { MovePanel } from "./MovePanel.tsx";
import { Unlock } from "./Passphrase.tsx";
import { ReceivePanel } from "./ReceivePanel.tsx";
import { SendPanel } from "./SendPanel.tsx";
import { type Keeping, Settings } from "./Settings.tsx";
import { Troubles } from "./Troubles.tsx";
import { UnderWay } from "./UnderWay.tsx";
import { Welcome } from "./Welcome.tsx";

/** What is in storage, and what that holds once it is unlocked. */
type Held = { saved: string | null; secret: string | null };

/** It outlasts a visit to another of the app's pages, and is gone with a reload. */
let lastHeld: (Held & { lock: string | null }) | undefined;

const isLockedElsewhere = () => lastHeld !== undefined && lastHeld.lock !== lastLock();

function fromStorage(): Held {
  const saved = savedWords();
  return { saved, secret: saved === null || isEncrypted(saved) ? null : saved };
}

/** Anyone on the way could change a page that came without TLS, and have it give away the words. */
export function WalletPage({ hash }: { hash: string }) {
  if (isSecureContext) return <HeldWallet link={linkToPayIn(hash)} />;
  return (
    <Notice tone="bad" title="The wallet doesn't open over plain HTTP.">
      Anyone between you and this site could steal your words. Use its https:// address, or run{" "}
      <code>ferry web</code> on your own computer.
    </Notice>
  );
}

function HeldWallet({ link }: { link?: string }) {
  const [{ saved, secret }, setHeld] = useState<Held>(() =>
    lastHeld?.secret && !isLockedElsewhere() && lastHeld.saved === savedWords()
      ? lastHeld
      : fromStorage(),
  );
  const [isFresh, setFresh] = useState(false);
  const [isTaken, setTaken] = useState(false);
  const hold = (held: Held) => {
    lastHeld = { ...held, lock: lastLock() };
    setHeld(held);
    setFresh(true);
  };
  // Another tab may lock or encrypt the wallet, change its passphrase or remove it.
  useEffect(() => {
    const follow = () =>
      saved !== null && (saved !== savedWords() || isLockedElsewhere()) && hold(fromStorage());
    // A page that comes back from the browser's cache has heard of no change.
    const events = ["storage", "pageshow"];
    events.forEach((it) => addEventListener(it, follow));
    follow();
    return () => events.forEach((it) => removeEventListener(it, follow));
  }, [saved]);
  const open = (held: { saved: string; secret: string }, isForGood: boolean) => {
    const isSaved = saveWords(held.saved, isForGood);
    setTaken(!isSaved);
    if (isSaved) hold(held);
  };
  if (saved === null) {
    return (
      <>
        {isTaken && (
          <Notice tone="attention" title="Another tab has saved a wallet in this browser.">
            Reload to open that one, or untick the box to use this one until the tab closes.
          </Notice>
        )}
        <Welcome onOpen={open} />
      </>
    );
  }
  const onForget = () => {
    forgetWords(saved);
    hold(fromStorage());
  };
  if (secret === null) {
    return (
      <Unlock saved={saved} onOpen={(secret) => hold({ saved, secret })} onForget={onForget} />
    );
  }
  const onSeal = (sealed: string) => {
    if (!replaceWords(saved, sealed))
      throw new Error("another tab has changed this wallet. Reload first");
    hold({ saved: sealed, secret });
  };
  const lock = () => {
    hold(fromStorage());
    lockEveryTab();
  };
  const onLock = isEncrypted(saved) ? lock : undefined;
  return (
    <OpenWallet
      key={secret}
      {...{ isFresh, link }}
      keeping={{ secret, onSeal, onLock, onForget }}
    />
  );
}

interface Opened {
  keeping: Keeping;
  isFresh: boolean;
  link?: string;
}

function OpenWallet(opened: Opened) {
  const first = useMemo(() => keysIn(opened.keeping.secret), []);
  const [number, setNumber] = useState(() => chosenAccount(first));
  const [hasChosen, setChosen] = useState(false);
  const onChoose = (chosen: number) => {
    chooseAccount(first, chosen);
    setNumber(chosen);
    setChosen(true);
  };
  const keys = useMemo(() => first.sibling(number), [number]);
  const isFresh = opened.isFresh || hasChosen;
  return <OpenAccount key={number} {...{ ...opened, isFresh, keys, onChoose }} />;
}

function OpenAccount(props: Opened & { keys: Keys; onChoose: (number: number) => void }) {
  const { keeping, isFresh, link, keys, onChoose } = props;
  const { hasControls } = useSite();
  const account = useAccount(keys);
  const { crossings, clock, unlisted } = useCrossings(account);
  return (
    <>
      <h1 class="visually-hidden" tabIndex={-1} ref={useFocus(isFresh)}>
        Your wallet
      </h1>
      {keys.number > 0 && (
        <Notice tone="neutral" title={`Account ${keys.number} is open.`}>
          The others are under Settings.
        </Notice>
      )}
      <UnderWay crossings={crossings} />
      <Troubles account={account} />
      <Due crossings={crossings} />
      <div class="columns wallet">
        <Tabs
          label="Move coins"
          turn={{ to: 1, when: link }}
          tabs={[
            ["Move", <MovePanel account={account} />],
            ["Send", <SendPanel account={account} link={link} />],
            ["Receive", <ReceivePanel account={account} />],
          ]}
        />
        <div class="stack">
          <Balances account={account} crossings={crossings} onLock={keeping.onLock} />
          <Crossings {...{ account, crossings, clock, unlisted }} />
        </div>
      </div>
      {hasControls && <DevnetControls />}
      <Settings {...{ keeping, account, onChoose }} />
    </>
  );
}
