// The page of a railway in areas: each area's state, and the links that lead into it.

/** @import { Area, Boundary, Overview } from "./api.d.ts" */
import { Lease, ask, messageOf, repeat } from "./ask.js";
import { byId, counted, make, setList, setText } from "./dom.js";

/** How many fallen links of one boundary are named. */
const NAMED = 5;

/** @param {string} state @param {string} summary */
function announce(state, summary) {
  document.body.dataset.state = state;
  setText(byId("summary"), summary);
}

/** @param {Boundary} boundary */
function boundaryItem({ from, live, fallen, unknown, links }) {
  const item = make("li", "", `from ${from}: ${live} of ${counted(links.length, "link")} live`);
  item.dataset.state = fallen > 0 ? "fallen" : unknown > 0 ? "unknown" : "live";
  if (unknown > 0) item.append(`, ${unknown} unknown`);
  for (const { output, input } of links.filter((it) => it.state === "fallen").slice(0, NAMED)) {
    item.append(make("small", "", `${output.signal} to ${input.signal} has fallen`));
  }
  if (fallen > NAMED) item.append(make("small", "", `and ${fallen - NAMED} more`));
  return item;
}

/** @param {Pick<Area, "name" | "state" | "summary" | "alarms"> & { boundaries: Boundary[] }} area */
function areaCard({ name, state, summary, alarms, boundaries }) {
  const link = make("a", "", name);
  // The address carries any token on to the area's own page.
  link.href = `areas/${encodeURIComponent(name)}/${location.hash}`;
  const card = make("li", "card", make("h2", "", link), make("p", "", summary));
  card.append(...alarms.map((alarm) => make("p", "alarm", alarm.text)));
  card.append(make("ul", "", ...boundaries.map(boundaryItem)));
  card.dataset.state = state;
  return card;
}

const lease = new Lease(() => announce("offline", "no word from the console"));

repeat(async () => {
  const asked = performance.now();
  /** @type {Overview | void} */
  const overview = await ask("v1/areas").catch((error) => announce("offline", messageOf(error)));
  if (!overview) return;
  announce(overview.state, overview.summary);
  const cards = overview.areas.map(({ name, state, summary, alarms }) => {
    const boundaries = overview.boundaries.filter((it) => it.to === name);
    return { name, state, summary, alarms, boundaries };
  });
  setList(byId("areas"), cards, areaCard);
  lease.renew(asked, { read_after_ms: 0 });
});
