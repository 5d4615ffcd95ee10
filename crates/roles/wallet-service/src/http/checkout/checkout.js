// Keeps the checkout's panel up to date. The service writes all of its HTML, and escapes the shop's text.

const RETRY_MS = 1000;
const panel = document.querySelector("#panel");
const offline = document.querySelector("#offline");

/** When the offer ends, by this browser's clock, which may differ from the shop's. */
let endsAt = 0;

function noteTimeLeft(within) {
  endsAt = Date.now() + Number(within.querySelector("[data-left-ms]")?.dataset.leftMs ?? 0);
}

function showTimeLeft() {
  const place = panel.querySelector("[data-left-ms]");
  if (!place) return;
  const seconds = Math.max(0, Math.ceil((endsAt - Date.now()) / 1000));
  const minutes = Math.floor(seconds / 60);
  const hours = Math.floor(minutes / 60);
  if (hours >= 48) place.textContent = `Expires in ${Math.floor(hours / 24)} days`;
  else if (hours >= 2) place.textContent = `Expires in ${hours} hours`;
  else place.textContent = `Expires in ${minutes}:${String(seconds % 60).padStart(2, "0")}`;
  // The offer ends on time even if the shop can't be reached.
  panel.classList.toggle("ended", seconds === 0);
}

/** What a panel shows, without the countdown. An unchanged one is left alone, to keep the focus. */
const contentOf = (html) => html.replace(/ data-left-ms="\d+"/, "");

async function follow() {
  const parse = (html) => new DOMParser().parseFromString(html, "text/html").body.firstElementChild;
  let shown = contentOf(panel.firstElementChild.outerHTML);
  for (;;) {
    try {
      const { version } = panel.firstElementChild.dataset;
      // After an outage the answer must come at once, to take the warning away.
      const query = offline.hidden ? `?version=${version}` : "";
      const signal = AbortSignal.timeout(45_000);
      const answer = await fetch(`${location.pathname}/panel${query}`, { signal });
      if (!answer.ok) throw new Error(answer.statusText);
      const fresh = parse(await answer.text());
      offline.hidden = true;
      noteTimeLeft(fresh);
      if (contentOf(fresh.outerHTML) !== shown) {
        shown = contentOf(fresh.outerHTML);
        panel.replaceChildren(fresh);
      }
      showTimeLeft();
    } catch {
      offline.hidden = false;
      await new Promise((resume) => setTimeout(resume, RETRY_MS));
    }
  }
}

async function copy({ target }) {
  if (!target.dataset?.copy) return;
  try {
    await navigator.clipboard.writeText(target.dataset.copy);
    target.textContent = "Copied";
    setTimeout(() => (target.textContent = "Copy"), 2000);
  } catch {
    getSelection().selectAllChildren(target.parentElement.querySelector("code"));
  }
}

if (panel) {
  noteTimeLeft(panel);
  follow();
  showTimeLeft();
  setInterval(showTimeLeft, 1000);
  panel.addEventListener("click", copy);
}
