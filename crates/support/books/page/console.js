// Shows the statement at `books`. It knows nothing of roles: the node sends each figure with its label.

const REFRESH_MS = 10_000;
/** A node that has not answered by then is said to be silent. Its first statement may take minutes. */
const SILENT_MS = 5_000;
/** Then the call is made again, in case its connection is dead. */
const TIMEOUT_MS = 60_000;
const COIN_UNITS = 100_000_000;
const byId = (id) => document.getElementById(id);

/** `make("td.amount", "1")` is a cell of that class. Text is never read as markup. */
function make(name, ...children) {
  const [tag, ...classes] = name.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes);
  element.append(...children.flat(Infinity).filter((child) => child != null));
  return element;
}

function coins(units, decimals = 8) {
  const digits = { minimumFractionDigits: decimals, maximumFractionDigits: decimals };
  return (units < 0 ? "−" : "") + (Math.abs(units) / COIN_UNITS).toLocaleString("en", digits);
}

/** In the reader's own time zone, which it names. */
const date = (ms) =>
  new Date(ms).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "long" });
const sum = (lines) => lines.reduce((total, line) => total + line.units, 0);
const percent = (it) => (it == null ? "none" : `${it.toFixed(2).replace("-", "−")}%`);
const amount = (units) => make("td.amount", coins(units));
const table = (...rows) => make("table", make("tbody", ...rows));
const card = (title, ...children) => make("section.card", make("h2", title), ...children);
/** The node's sentences put commands in backticks. */
const prose = (text) => text.split("`").map((part, nth) => (nth % 2 ? make("code", part) : part));

/** A figure, and under it a note of the table's whole width. */
function noted(label, figure, note) {
  const below = Object.assign(make("td", note), { colSpan: 2 });
  return [make("tr", make("td", label), figure), make("tr.below", below)];
}

function figures(lines, total) {
  const shown = lines.filter((line, nth) => line.units !== 0 || nth === 0);
  const rows = shown.map((line) => make("tr", make("td", line.label), amount(line.units)));
  return table(rows, total && make("tr.total", make("td", total), amount(sum(lines))));
}

function tile(label, value, note) {
  return make("div.card.tile", make("p.faint", label), make("p.big", value), make("small", note));
}

function tiles({ holdings, income, periods }) {
  const out = holdings.find((line) => line.item === "owed" || line.item === "lent");
  const whole = periods.at(-1);
  return make(
    "div.tiles",
    tile("Profit", coins(sum(income), 6), "coins, after fees and losses"),
    tile("Return", percent(whole?.yearly_percent), "a year, at the pace so far"),
    tile("Capital", coins(sum(holdings), 2), "coins in all"),
    tile("Owed to it", coins(out?.units ?? 0, 2), "coins of that capital"),
  );
}

function periodRow({ label, blocks, profit_units, yearly_percent }) {
  const pace = `${percent(yearly_percent)} a year on today's capital, over ${blocks} blocks`;
  return noted(label, amount(profit_units), make("small", pace));
}

function entries(list) {
  const heads = make("tr", make("th", "Transaction"), make("th.amount", "To the wallet"));
  const row = ({ block, time_s, what, txid, wallet_units, profit_units }) =>
    noted(`${what}, block ${block}`, amount(wallet_units), [
      make("small.amount", `profit ${coins(profit_units)}`),
      make("small", date(time_s * 1000)),
      make("small.txid", txid ?? "on Quay"),
    ]);
  return make("table.entries", make("thead", heads), make("tbody", list.map(row)));
}

function draw(it) {
  const due = it.due.map(({ what, when, units }) =>
    noted(what, amount(units), make("small", prose(when))),
  );
  const exit = it.exit.map((tie) => make("li", prose(tie)));
  const left = [
    card("Where the capital is", figures(it.holdings, "Capital")),
    card("When it comes back", due.length ? table(due) : make("p", "All of it can be spent now.")),
    card("Leaving", make("ul", exit)),
  ];
  const right = [
    card("Earned and paid", figures(it.income, "Profit")),
    card("Return on capital", table(it.periods.map(periodRow))),
    card("Put in by its owner", figures(it.funding, "Put in, less taken out")),
    ...(it.unexplained.length ? [card("Not explained", figures(it.unexplained))] : []),
    card("Turnover", figures(it.turnover)),
  ];
  return [
    tiles(it),
    make("div.columns", make("div", left), make("div", right)),
    ...(it.entries.length ? [card("Latest transactions", entries(it.entries))] : []),
    ...it.notes.map((note) => make("p.faint.note", note)),
  ];
}

/** When the figures that are shown came. */
let shownAt = null;

function warn(trouble) {
  const time = shownAt && date(shownAt);
  byId("problem").textContent = trouble + (time ? ` These figures are from ${time}.` : "");
}

function show(statement) {
  byId("title").textContent = statement?.title ?? "Locked";
  byId("subtitle").textContent = statement
    ? `It is ${statement.standing}. Amounts are in coins, at Keelchain block ${statement.block}.`
    : "";
  byId("books").replaceChildren(...(statement ? draw(statement) : []));
  byId("unlock").hidden = !!statement;
  byId("lock").hidden = byId("export").hidden = !statement;
  byId("problem").textContent = statement?.warnings.join(" ") ?? "";
  shownAt = statement && Date.now();
}

function lock() {
  sessionStorage.removeItem("token");
  show(null);
}

function ask(path) {
  const headers = { authorization: `Bearer ${sessionStorage.getItem("token")}` };
  return fetch(path, { headers, signal: AbortSignal.timeout(TIMEOUT_MS) });
}

/** Its button is at the other end of the page. */
function failExport(trouble) {
  warn(trouble);
  byId("problem").scrollIntoView({ block: "center" });
}

async function download() {
  const answer = await ask("books?csv");
  if (!answer.ok) return failExport(`The books can't be exported: ${await answer.text()}.`);
  const href = URL.createObjectURL(await answer.blob());
  Object.assign(make("a"), { href, download: "books.csv" }).click();
  URL.revokeObjectURL(href);
}

async function refresh() {
  const token = sessionStorage.getItem("token");
  if (!token) return;
  const silence = setTimeout(() => warn("The node doesn't answer."), SILENT_MS);
  try {
    const answer = await ask("books");
    const text = await answer.text();
    if (token !== sessionStorage.getItem("token")) return;
    if (answer.ok) return show(JSON.parse(text));
    if (answer.status !== 401) return warn(`The books can't be brought up to date: ${text}.`);
    lock();
    byId("problem").textContent = "That is not this node's token.";
  } catch {
    warn("The node doesn't answer.");
  } finally {
    clearTimeout(silence);
  }
}

function open(token) {
  sessionStorage.setItem("token", encodeURIComponent(token.trim()));
  return refresh();
}

function openLink() {
  const token = location.hash.slice(1);
  history.replaceState(null, "", location.pathname);
  return token ? open(token) : refresh();
}

byId("lock").onclick = lock;
byId("export").onclick = () => download().catch(() => failExport("The node doesn't answer."));
byId("unlock").onsubmit = (event) => {
  event.preventDefault();
  open(byId("token").value);
  event.target.reset();
};
onhashchange = openLink;
show(null);
await openLink();
for (;;) {
  await new Promise((resolve) => setTimeout(resolve, REFRESH_MS));
  if (!document.hidden) await refresh();
}
