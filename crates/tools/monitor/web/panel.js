// The chosen node: its facts, its values, why it waits, and its controls.

/** @import { Frame, Why } from "./api.d.ts" */
/** @import { Controls } from "./controls.js" */
/** @import { ClusterMap } from "./map.js" */
import { ask } from "./ask.js";
import { byId, counted, make, setList, setText } from "./dom.js";
import { Past } from "./past.js";
import { Values } from "./values.js";

export class Panel {
  /** @type {number | undefined} */
  #chosen;
  /** @type {string | undefined} */
  #picked;
  /** @type {Frame | undefined} */
  #frame;
  #asking = false;
  #past = new Past();

  /**
   * @param {ClusterMap} map
   * @param {Controls} controls
   */
  constructor(map, controls) {
    this.map = map;
    this.controls = controls;
    this.values = new Values((name) => this.#pick(name));
    byId("close").onclick = () => this.choose(undefined);
  }

  /**
   * @param {number | undefined} number
   * @param {string} [column] One of its streams or inputs.
   */
  choose(number, column) {
    const node = number === undefined ? undefined : this.map.layout.nodes[number];
    this.#chosen = number;
    byId("node").hidden = !node;
    byId("hint").hidden = !!node;
    setText(byId("node-name"), node?.name ?? "");
    this.#clear();
    this.controls.choose(node?.name ?? "");
    this.values.choose(node);
    this.#pick(column);
    this.update(this.#frame);
  }

  /** Loads the page anew for another plan, and has it open the same node and column. */
  reload() {
    const node = this.#chosen === undefined ? undefined : this.map.layout.nodes[this.#chosen].name;
    history.replaceState({ node, column: this.#picked }, "");
    location.reload();
  }

  /** A change may have moved the column to another controller, or dropped it. */
  restore() {
    const { node, column } = history.state ?? {};
    history.replaceState(null, "");
    if (column) this.chooseColumn(column, this.map.numbers.get(node));
    else if (node) this.choose(this.map.numbers.get(node));
  }

  /**
   * @param {string} column
   * @param {number} [otherwise] The node to show, if the model no longer has the column.
   */
  chooseColumn(column, otherwise) {
    const { nodes } = this.map.layout;
    const owner = nodes.findIndex(
      (it) => it.streams.includes(column) || it.inputs.includes(column),
    );
    this.choose(owner >= 0 ? owner : otherwise, column);
  }

  /** @param {Frame | undefined} frame None while there is no contact. */
  update(frame) {
    this.#frame = frame;
    const number = this.#chosen;
    if (number === undefined) return;
    this.controls.update(frame?.nodes[number].fault);
    if (!frame) return this.#clear();
    const [node, now] = [this.map.layout.nodes[number], frame.nodes[number]];
    const facts = [
      `${node.role} on ${this.map.place(number, frame)}`,
      now.unreported && "no report from its host",
      now.away && "away from home",
      node.role === "controller" && `hears ${counted(node.hears.length, "controller")}`,
      now.hz !== undefined && `${now.hz.toFixed(1)} Hz`,
      now.lag !== undefined && `${counted(now.lag, "tick")} behind the furthest stream`,
    ];
    setText(byId("node-facts"), facts.filter(Boolean).join(" · "));
    this.#showPartner(number, frame);
    const stream = node.streams.find((name) => name === this.#picked) ?? now.stream;
    const cause = frame.causes.find((it) => it.nodes.includes(node.name));
    if (stream) this.#explain(number, stream);
    else setText(byId("why"), cause?.text ?? "");
  }

  /** @param {string | undefined} name */
  #pick(name) {
    this.#picked = name;
    this.#past.show(name);
    this.values.highlight(name);
  }

  #clear() {
    for (const id of ["why", "node-facts"]) setText(byId(id), "");
    for (const id of ["chain", "partner"]) setList(byId(id), [], () => new Text());
    this.map.highlight(this.#chosen, []);
  }

  /**
   * @param {number} number
   * @param {Frame} frame
   */
  #showPartner(number, frame) {
    const other = this.map.partners.get(number);
    if (other === undefined) return;
    const { name, role } = this.map.layout.nodes[other];
    const fault = frame.nodes[other].fault?.replace("_", " ");
    // The recorders tell who leads, but only its own host knows that an instance stands by.
    const isUnknown =
      frame.nodes[other].unreported && (role === "standby" || frame.state === "unknown");
    const duty = isUnknown ? "is in an unknown state" : role === "standby" ? "stands by" : "leads";
    const state = frame.state === "stopped" ? "has stopped" : fault ? `is lost (${fault})` : duty;
    setList(byId("partner"), [` ${state} on ${this.map.place(other, frame)}`], (text) => {
      const button = make("button", "link", name);
      button.onclick = () => this.choose(other);
      return make("span", fault ? "alarm" : "", button, text);
    });
  }

  /**
   * @param {number} number
   * @param {string} stream
   */
  async #explain(number, stream) {
    if (this.#asking) return;
    this.#asking = true;
    /** @type {Why | undefined} */
    const why = await ask(`v1/why/${encodeURIComponent(stream)}`).catch(() => undefined);
    this.#asking = false;
    if (number !== this.#chosen || !this.#frame) return;
    setText(byId("why"), why?.summary ?? "");
    const chain = why?.chain ?? [];
    const steps = chain.map((step) => `${step.stage} on ${step.controller} ${step.waits}`);
    setList(byId("chain"), steps, (step) => make("li", "", step));
    const stops = chain.flatMap((step) => [step.controller, step.on ?? ""]);
    this.map.highlight(number, this.map.numbered(stops));
  }
}
