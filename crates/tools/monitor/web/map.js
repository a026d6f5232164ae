// The map. Controllers lie in the order of their names along one winding line, as on a track
// diagram, so a controller is always in the same place and a stall spreads to its neighbours.

/** @import { Frame, FrameNode, Layout } from "./api.d.ts" */
import { byId, counted, find, make, shape } from "./dom.js";

const MAX_PITCH = 120;
const TILE_SHARE = 0.8;
/** The least tile, in pixels, that has room for a name. */
const NAMED_TILE = 34;
/** Of a line's length. It keeps a line from hiding the ones that run the other way. */
const BOW = 0.2;
const MAX_LAMPS = 4;
/** With more controllers, a lamp would hide its tile. With more services, only those at fault show. */
const CROWD = { controllers: 2_000, services: 200 };
/** How long the tiles wait for their colours. */
const FIRST_FRAME_MS = 200;
/** The lag, in ticks, at which the scale ends. */
const FULL_LAG = 100;
/** A rate over two seconds wanders by this share of the plan's, which is not worth a colour. */
const RATE_NOISE = 0.05;
/** The causes that have marks of their own, or would light up the whole map. */
const NO_ROOTS = [
  "starting",
  "standby_lost",
  "substituted",
  "busy_host",
  "late_host",
  "link_fallen",
];

export class ClusterMap {
  /** @type {{ x: number, y: number }[]} */
  #places = [];
  /** @type {number | undefined} */
  #chosen;
  /** @type {number[]} */
  #chain = [];
  #size = "";
  #colouring = find("#colouring", HTMLSelectElement);

  /**
   * @param {Layout} layout
   * @param {(node: number) => void} choose
   */
  constructor(layout, choose) {
    this.layout = layout;
    this.numbers = new Map(layout.nodes.map((node, number) => [node.name, number]));
    this.controllers = layout.nodes.filter((node) => node.role === "controller");
    /** @type {Map<number, number>} Each instance of a controller with the other one. */
    this.partners = new Map();
    layout.nodes.forEach(({ standby }, number) => {
      if (standby !== null) this.partners.set(number, standby).set(standby, number);
    });
    document.body.classList.toggle("paired", this.partners.size > 0);
    this.cycle = this.numbered(layout.critical_cycles[0]?.steps.map((it) => it.controller) ?? []);
    const isCrowd = this.controllers.length > CROWD.controllers;
    const services = layout.nodes.length - this.controllers.length - this.partners.size / 2;
    document.body.classList.toggle("crowd", isCrowd);
    byId("services").classList.toggle("crowd", services > CROWD.services);
    this.buttons = layout.nodes.map(({ name, role }, number) => {
      const label = role === "controller" && isCrowd ? "" : make("span", "", name);
      const button = make("button", role === "controller" ? "tile" : "service", label);
      button.ariaLabel = button.title = name;
      button.classList.toggle("critical", this.cycle.includes(number));
      // A thousand tab stops would bury the rest of the page. The search box reaches every node.
      if (role === "controller" && this.controllers.length > 50) button.tabIndex = -1;
      button.onclick = () => choose(number);
      // A standby shows on its controller's tile.
      if (role !== "standby" && role !== "controller") byId("services").append(button);
      return button;
    });
    this.lamps = (isCrowd ? [] : layout.aspects).map(({ node }) => {
      const tile = this.buttons[node];
      if (tile.children.length <= MAX_LAMPS) return tile.appendChild(make("i", "lamp"));
      const more = Number(tile.dataset.more ?? 0) + 1;
      tile.dataset.more = `+${more}`;
      tile.title = `${tile.ariaLabel}, with ${counted(more, "more aspect")} in its panel`;
    });
    new ResizeObserver(() => this.#arrange()).observe(byId("map"));
    setTimeout(() => this.#showTiles(), FIRST_FRAME_MS);
  }

  /** Thousands of tiles take long to lay out, so they join the page with their places and their first colours. */
  #showTiles() {
    if (byId("tiles").hasChildNodes()) return;
    this.#arrange();
    byId("tiles").append(...this.buttons.slice(0, this.controllers.length));
  }

  /** @param {string[]} names */
  numbered(names) {
    return names.flatMap((name) => this.numbers.get(name) ?? []);
  }

  /**
   * Where a node is now. A controller's name goes with the lead.
   * @param {number} number
   * @param {Frame} frame
   */
  place(number, { nodes }) {
    const other = this.partners.get(number) ?? number;
    const { host, segment } =
      this.layout.nodes[nodes[number].away || nodes[other].away ? other : number];
    return `host ${host}, segment ${segment}`;
  }

  /** @param {Frame} frame */
  update(frame) {
    const byRate = this.#colouring.value === "rate";
    byId("scale-from").textContent = byRate ? "as planned" : "0";
    byId("scale-to").textContent = byRate ? "0" : `${FULL_LAG} ticks`;
    const named = frame.causes.filter(({ kind }) => !NO_ROOTS.includes(kind));
    const substituted = new Set(
      this.numbered(
        frame.causes.flatMap((cause) => (cause.kind === "substituted" ? cause.nodes : [])),
      ),
    );
    const roots = new Set(this.numbered(named.flatMap((cause) => cause.nodes)));
    frame.nodes.forEach((node, number) => {
      const { classList, dataset, style } = this.buttons[number];
      const grade = byRate ? rateGrade(node, this.layout.nodes[number].planned_hz) : lagGrade(node);
      const look = roots.has(number) ? "root" : lookOf(node, grade);
      const percent = `${5 * Math.round(20 * (grade ?? 0))}%`;
      const { standby } = this.layout.nodes[number];
      classList.toggle("away", !!node.away);
      classList.toggle("alone", standby !== null && !!frame.nodes[standby].fault);
      classList.toggle("substituted", substituted.has(number));
      if (dataset.look !== look) dataset.look = look;
      if (style.getPropertyValue("--grade") !== percent) style.setProperty("--grade", percent);
    });
    this.#showTiles();
  }

  /** @param {(string | null)[]} aspects */
  showAspects(aspects) {
    this.lamps.forEach((lamp, number) => {
      const aspect = aspects[number]?.toLowerCase() ?? "";
      if (!lamp || lamp.dataset.aspect === aspect) return;
      lamp.dataset.aspect = aspect;
      lamp.title = `${this.layout.aspects[number].stream}: ${aspects[number] ?? "not live"}`;
    });
  }

  /**
   * Marks a node, its links, and the controllers that its wait leads through.
   * @param {number | undefined} chosen
   * @param {number[]} chain
   */
  highlight(chosen, chain) {
    if (this.#chosen !== undefined) this.buttons[this.#chosen].classList.remove("chosen");
    if (chosen !== undefined) this.buttons[chosen].classList.add("chosen");
    [this.#chosen, this.#chain] = [chosen, chain];
    this.#drawOverlay();
  }

  #arrange() {
    const map = byId("map");
    const { clientWidth: width, clientHeight: height } = map;
    if (this.#size === `${width} ${height}`) return;
    this.#size = `${width} ${height}`;
    const count = this.controllers.length;
    let [columns, pitch] = [1, 0];
    for (let tried = 1; tried <= count; tried++) {
      const fits = Math.min(width / tried, height / Math.ceil(count / tried), MAX_PITCH);
      if (fits >= pitch) [columns, pitch] = [tried, fits];
    }
    const rows = Math.ceil(count / columns);
    const [across, down] = [width / columns, height / rows].map((room) =>
      Math.min(room, 1.6 * pitch),
    );
    map.style.setProperty("--tile", `${Math.floor(pitch * TILE_SHARE)}px`);
    map.classList.toggle("named", pitch * TILE_SHARE >= NAMED_TILE);
    this.#places = this.controllers.map((_, number) => {
      const row = Math.floor(number / columns);
      const column = row % 2 ? columns - 1 - (number % columns) : number % columns;
      const x = Math.round(width / 2 + (column - (columns - 1) / 2) * across);
      const y = Math.round(height / 2 + (row - (rows - 1) / 2) * down);
      Object.assign(this.buttons[number].style, { left: `${x}px`, top: `${y}px` });
      return { x, y };
    });
    const track = this.controllers.flatMap(({ hears }, to) =>
      hears.filter((from) => Math.abs(from - to) === 1).map((from) => this.#line(from, to, 0)),
    );
    find("#tracks", SVGElement).replaceChildren(
      shape("path", { class: "track", d: track.join("") }),
    );
    this.#drawOverlay();
  }

  #drawOverlay() {
    const chosen = this.#chosen;
    const heard = chosen === undefined ? [] : this.layout.nodes[chosen].hears;
    /** @param {number[]} stops */
    const through = (stops) => stops.slice(1).map((to, at) => this.#line(stops[at], to, BOW));
    const paths = {
      links: heard.map((from) => this.#line(from, chosen ?? from, BOW)),
      cycle: through([...this.cycle, ...this.cycle.slice(0, 1)]),
      chain: through(this.#chain),
    };
    find("#overlay", SVGElement).replaceChildren(
      ...Object.entries(paths).map(([name, lines]) =>
        shape("path", { class: name, d: lines.join("") }),
      ),
    );
  }

  /**
   * A path between two controllers, bowed to its left by a share of its length.
   * @param {number} from
   * @param {number} to
   * @param {number} bow
   */
  #line(from, to, bow) {
    const [a, b] = [this.#places.at(from), this.#places.at(to)];
    if (!a || !b || from === to) return "";
    const [x, y] = [(a.x + b.x) / 2 + bow * (b.y - a.y), (a.y + b.y) / 2 - bow * (b.x - a.x)];
    return `M${a.x} ${a.y}Q${x} ${y} ${b.x} ${b.y}`;
  }
}

/**
 * @param {FrameNode} node
 * @param {number} plannedHz
 */
function rateGrade({ hz }, plannedHz) {
  return hz === undefined ? undefined : Math.max(0, 1 - RATE_NOISE - hz / plannedHz);
}

/** @param {FrameNode} node */
function lagGrade({ lag }) {
  return lag === undefined ? undefined : Math.min(1, lag / FULL_LAG);
}

/**
 * @param {FrameNode} node
 * @param {number | undefined} grade
 */
function lookOf({ fault, state }, grade) {
  if (fault) return fault === "starting" ? "starting" : "root";
  if (state === "stopped" || state === "waiting" || state === "held_back") return state;
  return state === "unknown" || (grade === undefined && state !== "moving") ? "unknown" : "graded";
}
