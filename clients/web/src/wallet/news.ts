// The wallet's one stream, which says when each of the page's reads is worth making again.

import type { News, Pulse, Wallet } from "@ferrybridge/client";
import { useEffect, useRef, useState } from "preact/hooks";
import { chosenNode } from "../model/saved.ts";
import { useSite } from "../site.ts";

export interface Hearing {
  /** The last that the node sent, unless it has gone quiet. */
  pulse?: Pulse;
  /** While no node gives news: the highest block that the page knew when the last one went quiet. */
  quietAt?: number;
  /** Whether another tab has the stream. */
  isElsewhere?: boolean;
}

/**
 * Whether this is the tab that was opened or used last. A browser has six connections for a server
 * that speaks HTTP/1, so a stream in every tab would leave none for a payment.
 */
function useIsLatestTab(): boolean {
  const [isLatest, setLatest] = useState(true);
  useEffect(() => {
    const tabs = new BroadcastChannel("ferrybridge-stream");
    const take = () => {
      tabs.postMessage(null);
      setLatest(true);
    };
    tabs.onmessage = () => setLatest(false);
    take();
    addEventListener("focus", take);
    return () => {
      removeEventListener("focus", take);
      tabs.close();
    };
  }, []);
  return isLatest;
}

export function useNews(wallet: Wallet, onNews: (news: News) => void): Hearing {
  const { bridge } = useSite();
  const [[hearing, setHearing], handler] = [useState<Hearing>({}), useRef(onNews)];
  handler.current = onNews;
  const isLatest = useIsLatestTab();
  useEffect(() => {
    if (!isLatest) return setHearing({ isElsewhere: true });
    // A user who has chosen a Keelchain node takes nothing about Keelchain from this site.
    const [closing, coins] = [new AbortController(), chosenNode() === null];
    const goQuiet = () => setHearing(({ quietAt = bridge.quay.floor }) => ({ quietAt }));
    const hear = async () => {
      for await (const news of wallet.news({ signal: closing.signal, coins })) {
        if (closing.signal.aborted) return;
        if (news.kind === "head") setHearing({ pulse: news });
        else if (news.kind === "quiet") goQuiet();
        else handler.current(news);
      }
    };
    // Only a fork ends the news, and the reads report that.
    hear().catch(goQuiet);
    return () => closing.abort();
  }, [wallet, isLatest]);
  return hearing;
}
