import type { ComponentChildren } from "preact";
import { useEffect, useId, useState } from "preact/hooks";

interface Props {
  label: string;
  tabs: [string, ComponentChildren][];
  /** The tab to turn to, each time that `when` becomes something new. */
  turn?: { to: number; when: unknown };
}

/** Every panel stays mounted, so that what was typed or sent there isn't forgotten. */
export function Tabs({ label, tabs, turn }: Props) {
  const [chosen, choose] = useState(0);
  useEffect(() => void (turn?.when && choose(turn.to)), [turn?.when]);
  const id = useId();
  const move = (event: KeyboardEvent) => {
    const targets = { ArrowRight: chosen + 1, ArrowLeft: chosen - 1, Home: 0, End: -1 };
    const target = targets[event.key as keyof typeof targets];
    if (target === undefined) return;
    event.preventDefault();
    const next = (target + tabs.length) % tabs.length;
    choose(next);
    document.getElementById(`${id}-tab-${next}`)?.focus();
  };
  return (
    <section class="card" aria-label={label}>
      <div class="tabs" role="tablist" aria-label={label} onKeyDown={move}>
        {tabs.map(([name], index) => (
          <button
            key={name}
            id={`${id}-tab-${index}`}
            type="button"
            role="tab"
            aria-selected={index === chosen}
            aria-controls={`${id}-panel-${index}`}
            tabIndex={index === chosen ? 0 : -1}
            onClick={() => choose(index)}
          >
            {name}
          </button>
        ))}
      </div>
      {tabs.map(([name, panel], index) => (
        <div
          key={name}
          id={`${id}-panel-${index}`}
          role="tabpanel"
          aria-labelledby={`${id}-tab-${index}`}
          hidden={index !== chosen}
        >
          {panel}
        </div>
      ))}
    </section>
  );
}
