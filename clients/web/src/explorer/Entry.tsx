import type { Item } from "@ferrybridge/client";
import {
  describe,
  type Fact,
  hashOf,
  type Name,
  type Sight,
  standing,
  TITLES,
} from "../model/explorer.ts";
import { date } from "../model/format.ts";
import { Icon } from "../ui/Icon.tsx";
import { Badge, Facts } from "../ui/parts.tsx";
import { useEnding } from "./ending.ts";
import { Link } from "./Link.tsx";

interface Props {
  item: Item;
  isOpen: boolean;
  sight?: Sight;
  /** The page that lists it. */
  page?: Name;
}

/** One thing in a list. It opens to show its facts, and how it got where it is. */
export function Entry({ item, isOpen, sight, page }: Props) {
  const { title, name, facts, standing: now, moved } = describe(item, sight, page, useEnding(item));
  const all: Fact[] = [[TITLES[name.type], name], ...facts];
  const steps = item.timeline.length > 0 ? item.timeline : [{ ...item, state: null }];
  return (
    <li aria-label={title}>
      <details open={isOpen}>
        <summary>
          <span class="what">
            <strong>{title}</strong>
            <span class="hint">
              {item.kind === "deposit" && "Seen by Quay on "}
              {date(item.time_ms)}
            </span>
            {moved && <span class="moved">{moved}</span>}
          </span>
          <Badge tone={now[1]}>{now[0]}</Badge>
          <Icon name="chevron" />
        </summary>
        <div class="columns">
          <Facts rows={all.flatMap(([label, it]) => (it === null ? [] : [[label, shown(it)]]))} />
          <ol class="history" aria-label="Its history">
            {steps.map(({ state, height, time_ms }, nth) => (
              <li key={nth}>
                <span>
                  {state === null || state === "reclaimed" ? now[0] : standing(item.kind, state)[0]}
                </span>
                <span class="hint">
                  {date(time_ms)}, in{" "}
                  <a href={hashOf({ name: { type: "block", id: height } })}>Quay block {height}</a>
                </span>
              </li>
            ))}
          </ol>
        </div>
      </details>
    </li>
  );
}

export function shown(value: NonNullable<Fact[1]>) {
  if (typeof value === "string") return /^\w{64}$/.test(value) ? <code>{value}</code> : value;
  if ("invoice" in value) {
    return (
      <a href={hashOf(value)}>
        <code>{value.invoice}</code>
      </a>
    );
  }
  return "quoted" in value ? <q dir="auto">{value.quoted}</q> : <Link name={value} />;
}
