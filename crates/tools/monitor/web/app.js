// The live page. It asks only while it is visible, and shows nothing as live that may be old.

/** @import { Frame, Layout } from "./api.d.ts" */
import { Lease, ask, messageOf, repeat } from "./ask.js";
import { Controls } from "./controls.js";
import { byId, counted, make, setList, setText } from "./dom.js";
import { listTrouble } from "./findings.js";
import { Incidents } from "./incidents.js";
import { ClusterMap } from "./map.js";
import { Panel } from "./panel.js";
import { Plot } from "./plot.js";
import { connectSearch } from "./search.js";

/** After this long without a frame, the page is out of date. */
const SILENCE_MS = 2_000;

const layout = await findLayout();
const map = new ClusterMap(layout, (node) => panel.choose(node));
const controls = new Controls(new URLSearchParams(location.hash.slice(1)).get("token"));
const panel = new Panel(map, controls);
const incidents = new Incidents();
const lamps = new Lease(() => map.showAspects([]));
const rate = new Plot("rate", {
  main: "slowest",
  side: "median",
  unit: "Hz",
  digits: 1,
  mark: layout.bound_hz,
});
const reaction = new Plot("reaction", { main: "99%", side: "median", unit: "ms", digits: 0 });

/** @type {Frame | undefined} */
let latest;
/** @type {ReturnType<typeof setTimeout> | undefined} */
let watchdog;

/** @returns {Promise<Layout>} */
async function findLayout() {
  for (;;) {
    const found = await ask("v1/map").catch((error) => announce("offline", messageOf(error)));
    if (found) return found;
    await new Promise((resolve) => setTimeout(resolve, SILENCE_MS));
  }
}

async function refresh() {
  const asked = performance.now();
  /** @type {Frame | undefined} */
  const frame = await ask("v1/frame").catch((error) => goOffline(messageOf(error)));
  if (!frame) return;
  if (frame.run !== layout.run) return panel.reload();
  // The answer of a console that has hung meanwhile tells of the past.
  const left = asked + frame.read_after_ms + SILENCE_MS - performance.now();
  if (left <= 0) return goOffline();
  clearTimeout(watchdog);
  watchdog = setTimeout(goOffline, left);
  latest = frame;
  announce(frame.state, frame.summary);
  map.update(frame);
  map.showAspects(frame.aspects);
  lamps.renew(asked, frame);
  panel.update(frame);
  rate.add(frame.slowest_hz, frame.median_hz);
  reaction.add(frame.reaction_p99_ms, frame.reaction_p50_ms);
  showTrouble(frame);
  incidents.update(frame);
}

/**
 * @param {string} state
 * @param {string} summary
 */
function announce(state, summary) {
  document.body.dataset.state = state;
  setTitle(["degraded", "stalled"].includes(state) ? `${state}: ${summary}` : summary);
  setText(byId("summary"), summary);
  byId("summary").title = summary;
}

/** A hidden page asks nothing, so its tab must not go on saying that all is well. @param {string} text */
function setTitle(text) {
  document.title = `${document.hidden ? "not updated while hidden" : text} · lockstep`;
}

function goOffline(why = "no contact with the console") {
  clearTimeout(watchdog);
  // A run's own console ends with it, but the run may since have started again without one.
  if (document.body.dataset.state !== "stopped") announce("offline", why);
  else announce("stopped", `the run had stopped when last seen; ${why}`);
  latest = undefined;
  map.showAspects([]);
  panel.update(undefined);
  for (const plot of [rate, reaction]) plot.add(null, null);
  showTrouble(undefined);
}

/** @param {Frame | undefined} frame */
function showTrouble(frame) {
  listTrouble(
    frame,
    (node) => panel.choose(map.numbers.get(node)),
    (signal) => panel.chooseColumn(signal),
  );
}

function describeModel() {
  const streams = layout.nodes.reduce((sum, node) => sum + node.streams.length, 0);
  const census = [counted(map.controllers.length, "controller"), counted(streams, "stream")];
  setText(byId("census"), `${census.join(" · ")} · bound ${layout.bound_hz.toFixed(1)} Hz`);
  const cycle = layout.critical_cycles.at(0);
  if (!cycle) return;
  byId("cycle").hidden = false;
  const size = `${counted(cycle.hops, "hop")} and ${counted(cycle.delays, "delay")}`;
  const raised =
    cycle.planned_hz > cycle.bound_hz
      ? `, which shadows raise to ${cycle.planned_hz.toFixed(1)} Hz`
      : "";
  setText(
    byId("cycle-facts"),
    `With ${size}, its bound is ${cycle.bound_hz.toFixed(1)} Hz${raised}.`,
  );
  const hops = cycle.steps.filter(
    (step, at) => step.controller !== cycle.steps.at(at + 1)?.controller,
  );
  setList(byId("cycle-steps"), hops, (step) =>
    make("li", "", `${step.signal} on ${step.controller}`),
  );
}

connectSearch(layout, (node, column) => panel.choose(node, column));
byId("colouring").onchange = () => latest && map.update(latest);
byId("kill-one").onclick = () => {
  const links = map.controllers.map((controller) => controller.hears.length);
  panel.choose(links.indexOf(Math.max(...links)));
  controls.confirm("hold");
};
// An address with a token differs only in its hash, for which a browser loads nothing.
addEventListener("hashchange", () => location.reload());
document.addEventListener("visibilitychange", () => setTitle("updating"));
describeModel();
panel.restore();
repeat(refresh);
