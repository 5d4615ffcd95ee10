import { amount, count, duration } from "../model/format.ts";
import type { Overview, Standing } from "../model/server.ts";
import { useSite } from "../site.ts";
import { Badge, Card, type Tone } from "../ui/parts.tsx";

const STANDINGS: Record<Standing, [string, Tone]> = {
  active: ["Active", "good"],
  benched: ["Silent", "attention"],
  barred: ["Barred from paying", "attention"],
  suspected: ["Caught claiming", "bad"],
  ejected: ["Ejected", "bad"],
};
const TURNS_SHOWN = 24;

export function Operators({ operators }: { operators: Overview["operators"] }) {
  return (
    <Card title="Operators">
      <div class="scroller" tabIndex={0} role="group" aria-label="Table of operators">
        <table>
          <thead>
            <tr>
              <th scope="col">No.</th>
              <th scope="col">Health</th>
              <th scope="col">Bond</th>
              <th scope="col">Owed</th>
            </tr>
          </thead>
          <tbody>
            {operators.map(({ id, standing, bond, credit }) => (
              <tr key={id}>
                <th scope="row">{id}</th>
                <td>
                  <Badge tone={STANDINGS[standing][1]}>{STANDINGS[standing][0]}</Badge>
                </td>
                <td>{amount(bond)}</td>
                <td>{amount(credit)}</td>
              </tr>
            ))}
          </tbody>
        </table>
      </div>
      <p class="hint">
        Owed is what it has paid out and not yet taken back from the vault, in buried blocks. Its
        own console counts the newest blocks too.
      </p>
    </Card>
  );
}

export function Sequencers({
  overview: { quay, sequencers, turns, time_ms },
}: {
  overview: Overview;
}) {
  const { turn_ms } = useSite().parameters.network;
  const shown = turns.slice(-TURNS_SHOWN);
  const height = <span class="hint">Quay block {quay.height.toLocaleString("en")}</span>;
  return (
    <Card title="Sequencers' turns" aside={height}>
      <div class="stack">
        <ul class="turns">
          {sequencers.map(({ index, is_benched }) => (
            <li key={index}>
              <span>
                Sequencer {index} {is_benched && <Badge tone="attention">Silent</Badge>}
              </span>
              <span
                class="lane"
                role="img"
                aria-label={`led ${shown.filter((it) => it.sequencer === index).length} of the last ${count(shown.length, "turn")}`}
              >
                {shown.map((turn) =>
                  turn.sequencer === index ? (
                    <i
                      key={turn.first_height}
                      class="led"
                      title={`${count(turn.blocks, "block")} from ${turn.first_height}`}
                    />
                  ) : (
                    <i key={turn.first_height} />
                  ),
                )}
              </span>
            </li>
          ))}
        </ul>
        <p class="hint">
          Each mark is a turn that made blocks, newest on the right. A turn lasts {turn_ms / 1000}{" "}
          s.
          {quay.height > 0 && ` The last block came ${duration(time_ms - quay.time_ms)} ago.`}
        </p>
      </div>
    </Card>
  );
}
