import { Keys } from "@ferrybridge/client";
import { useMemo, useState } from "preact/hooks";
import { DevnetControls } from "../DevnetControls.tsx";
import { forgetWords, savedWords, saveWords } from "../model/saved.ts";
import { useSite } from "../site.ts";
import { useFocus } from "../ui/hooks.ts";
import { Notice } from "../ui/parts.tsx";
import { Tabs } from "../ui/Tabs.tsx";
import { useAccount } from "./account.ts";
import { Balances } from "./Balances.tsx";
import { Crossings, Due } from "./Crossings.tsx";
import { DepositPanel } from "./DepositPanel.tsx";
import { SendPanel } from "./SendPanel.tsx";
import { Settings } from "./Settings.tsx";
import { Troubles } from "./Troubles.tsx";
import { Welcome } from "./Welcome.tsx";
import { WithdrawPanel } from "./WithdrawPanel.tsx";

export function WalletPage() {
  const [words, setWords] = useState(savedWords);
  const [isFresh, setFresh] = useState(false);
  const [isTaken, setTaken] = useState(false);
  const open = (words: string, isForGood: boolean) => {
    const isSaved = saveWords(words, isForGood);
    setTaken(!isSaved);
    if (!isSaved) return;
    setWords(words);
    setFresh(true);
  };
  if (words === null) {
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
  const forget = () => {
    forgetWords(words);
    setWords(null);
  };
  return <OpenWallet words={words} isFresh={isFresh} onForget={forget} />;
}

function OpenWallet(props: { words: string; isFresh: boolean; onForget: () => void }) {
  const { hasControls } = useSite();
  const account = useAccount(useMemo(() => Keys.fromMnemonic(props.words), [props.words]));
  return (
    <>
      <h1 class="visually-hidden" tabIndex={-1} ref={useFocus(props.isFresh)}>
        Your wallet
      </h1>
      <Troubles account={account} />
      <Due account={account} />
      <Balances account={account} />
      <div class="columns">
        <Tabs
          label="Move coins"
          tabs={[
            ["Deposit", <DepositPanel account={account} />],
            ["Send", <SendPanel account={account} />],
            ["Withdraw", <WithdrawPanel account={account} />],
          ]}
        />
        <Crossings account={account} />
      </div>
      {hasControls && <DevnetControls />}
      <Settings words={props.words} onForget={props.onForget} />
    </>
  );
}
