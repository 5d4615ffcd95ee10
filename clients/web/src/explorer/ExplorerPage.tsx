import type { Coverage, HistoryPage } from "@ferrybridge/client";
import { useEffect, useRef } from "preact/hooks";
import { txidIn, unlisted, unmatched } from "../model/absence.ts";
import { explain } from "../model/errors.ts";
import {
  type Filter,
  FILTERS,
  hashOf,
  isPage,
  listingOf,
  type Name,
  type Place,
  placeOf,
  type Sight,
  TITLES,
} from "../model/explorer.ts";
import { useSite } from "../site.ts";
import { useLive } from "../ui/hooks.ts";
import { Button, Card, Copyable, Loading, Notice } from "../ui/parts.tsx";
import { Entry } from "./Entry.tsx";
import { InvoicePage, ProofChecker } from "./InvoicePage.tsx";
import { Link } from "./Link.tsx";
import { useConfirmations, useSight, useStandstill } from "./sight.ts";

/** A list of so few is shown open. */
const OPEN_MAX = 2;
/** A code, alone or in a link. Its own page says what is wrong with a mistyped one. */
const INVOICE = /(?:^|[?&]quay=)(t?quayinv1\w*)(?:&|$)/i;

export function ExplorerPage({ hash }: { hash: string }) {
  const [place, reach, stopped] = [placeOf(hash), useSight(), useStandstill()];
  const sight = reach && { ...reach, isStill: stopped !== null && !reach.isStale };
  return (
    <>
      <SearchBox text={place.search ?? ""} />
      {sight?.isStale && (
        <Notice tone="attention" title="Quay is down, or this indexer is cut off from it.">
          These pages end at Keelchain block {sight.seen}, and Keelchain is at {sight.tip}.
        </Notice>
      )}
      {stopped && (
        <Notice tone="attention" title="The bridge is standing still.">
          {stopped}
        </Notice>
      )}
      {sight?.tip === null && (
        <Notice tone="attention" title="Keelchain doesn't answer.">
          So nothing shows whether these pages are up to date.
        </Notice>
      )}
      {!isPage(hash) ? (
        <>
          <h1>No such page</h1>
          <p class="empty">The link is cut short or mistyped. Search for its id instead.</p>
        </>
      ) : place.invoice ? (
        <InvoicePage key={hash} code={place.invoice} />
      ) : place.search ? (
        <Matches key={hash} text={place.search} sight={sight} />
      ) : (
        <List key={hash} place={place} sight={sight} />
      )}
      {!place.name && !place.search && <ProofChecker />}
      {!place.invoice && (
        <p class="hint">
          These pages take one indexer's word. Your wallet checks its own balance and crossings
          against the sequencers' signatures.
        </p>
      )}
    </>
  );
}

function SearchBox({ text }: { text: string }) {
  const field = useRef<HTMLInputElement>(null);
  const search = (event: Event) => {
    event.preventDefault();
    const [, invoice] = field.current!.value.trim().match(INVOICE) ?? [];
    if (invoice) return void (location.hash = hashOf({ invoice }));
    const asked = field.current!.value.trim().replace(/^bitcoin:(\w+).*/i, "$1");
    // Twelve words that were pasted by mistake must not leave the page.
    const isPhrase = /[^a-z0-9:]/i.test(asked);
    field.current!.setCustomValidity(isPhrase ? "Give one id, with no spaces or commas." : "");
    if (field.current!.reportValidity()) location.hash = hashOf({ search: asked || undefined });
  };
  return (
    <form class="search field" role="search" onSubmit={search} noValidate>
      <input
        ref={field}
        defaultValue={text}
        aria-label="Search"
        placeholder="A txid, address, account, invoice or block"
        autocomplete="off"
        spellcheck={false}
      />
      <Button isPrimary>Search</Button>
    </form>
  );
}

/** It goes on asking, since a payment is listed only once it is mined. */
function Matches({ text, sight }: { text: string; sight?: Sight }) {
  const { bridge, pollMs } = useSite();
  const { value, error } = useLive(() => bridge.history.search(text), 2 * pollMs);
  const only = value?.matches.length === 1 ? hashOf({ name: value.matches[0] }) : null;
  useEffect(() => void (only && location.replace(only)), [only]);
  return (
    <>
      <h1>Search</h1>
      <Troubles coverage={value} error={error} />
      {value?.matches.length === 0 && <Absence text={text} sight={sight} isSearch />}
      {value && value.matches.length > 1 && (
        <Card title="It could be any of these">
          <ul class="stack">
            {value.matches.map((name) => (
              <li key={name.type}>
                <Link name={name} />
              </li>
            ))}
          </ul>
        </Card>
      )}
    </>
  );
}

/** Why a search, or a transaction's page, has nothing. */
function Absence({ text, sight, isSearch }: { text: string; sight?: Sight; isSearch?: boolean }) {
  const known = {
    isStale: sight?.isStale ?? false,
    confirmations: useConfirmations(txidIn(text)),
    burialBlocks: useSite().bridge.params.burial_blocks,
  };
  const [title, detail] = isSearch ? unmatched(text, known) : unlisted(known);
  return (
    <p class="empty">
      <strong>{title}</strong>
      {detail}
    </p>
  );
}

function List({ place, sight }: { place: Place; sight?: Sight }) {
  const [{ bridge, pollMs }, { name }] = [useSite(), place];
  const [{ history }, listing] = [bridge, listingOf(place)];
  const load = () => (name ? history.page(name.type, name.id, listing) : history.items(listing));
  const { value, error } = useLive(load, 2 * pollMs);
  return (
    <>
      <Heading name={name} />
      <Troubles coverage={value} error={error} />
      {value?.subject && (
        <ul class="card entries">
          <Entry item={value.subject} isOpen sight={sight} />
        </ul>
      )}
      {value && (value.items.length > 0 || !value.subject) && (
        <Items place={place} page={value} sight={sight} />
      )}
    </>
  );
}

function Heading({ name }: { name?: Name }) {
  const isNumber = /^\d{1,20}$/.test(String(name?.id));
  return (
    <div class="page-head">
      <h1>{name ? `${TITLES[name.type]}${isNumber ? ` ${name.id}` : ""}` : "Explorer"}</h1>
      {name && !isNumber && <Copyable label="Its id" text={String(name.id)} />}
    </div>
  );
}

function Items({ place, page, sight }: { place: Place; page: HistoryPage; sight?: Sight }) {
  const { history } = useSite().bridge;
  const { name, cursor, filter = "All" } = place;
  const isAccount = name?.type === "account";
  const filters = (Object.keys(FILTERS) as Filter[]).filter((it) => !isAccount || it !== "Claims");
  const aside = (!name || isAccount) && (
    <nav aria-label="Kinds">
      {filters.map((it) => (
        <a key={it} href={hashOf({ name, filter: it })} aria-current={it === filter || undefined}>
          {it}
        </a>
      ))}
    </nav>
  );
  const isOpen = name !== undefined && !page.subject && page.items.length <= OPEN_MAX;
  return (
    <Card title={name ? "Activity" : "Latest"} aside={aside}>
      {page.items.length === 0 &&
        (name?.type === "transaction" ? (
          <Absence text={String(name.id)} sight={sight} />
        ) : (
          <p class="empty">Nothing is recorded here.</p>
        ))}
      <ul class="entries">
        {page.items.map((item) => (
          <Entry key={item.cursor} item={item} isOpen={isOpen} sight={sight} page={name} />
        ))}
      </ul>
      <p class="row more">
        {cursor && <a href={hashOf({ ...place, cursor: undefined })}>Newest</a>}
        {page.next_cursor && <a href={hashOf({ ...place, cursor: page.next_cursor })}>Older</a>}
        {isAccount && (
          <a
            href={history.csvUrl(String(name.id), { kind: listingOf(place).kind })}
            download={`${name.id}.csv`}
          >
            Download as CSV
          </a>
        )}
      </p>
    </Card>
  );
}

export function Troubles({ coverage, error }: { coverage?: Coverage; error: unknown }) {
  const gaps = coverage?.gaps.map((gap) => `${gap.first_height} to ${gap.last_height}`) ?? [];
  return (
    <>
      {error !== undefined && <Notice tone="attention">{explain(error)}</Notice>}
      {error === undefined && !coverage && <Loading>Asking the indexer…</Loading>}
      {gaps.length > 0 && (
        <Notice tone="attention" title="Something may be left out.">
          The indexer lacks Quay's blocks {gaps.join(", and ")}.
        </Notice>
      )}
    </>
  );
}
