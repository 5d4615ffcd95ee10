import { Keys } from "@ferrybridge/client";
import { useMemo, useState } from "preact/hooks";
import { DevnetControls } from "../DevnetControls.tsx";
import { forgetWords, savedWords, saveWords } from "../model/saved.ts";
import { useSite } from "../site.ts";
import { useFocus } from "../ui/hooks.ts";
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
  const open = (words: string, isForGood: boolean) => {
    saveWords(words, isForGood);
    setWords(words);
    setFresh(true);
  };
  const forget = () => {
    forgetWords();
    setWords(null);
  };
  if (words === null) return <Welcome onOpen={open} />;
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
