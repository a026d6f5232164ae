// A stream's or an input's past: the ticks at which it changed, a page at a time.

/** @import { PastPage } from "./api.d.ts" */
import { ask, messageOf } from "./ask.js";
import { byId, clockTime, connectTime, find, make, setText } from "./dom.js";

export class Past {
  /** @type {string | undefined} */
  #name;
  #requests = 0;
  #earlier = find("#past-earlier", HTMLButtonElement);
  #tick = find("#past-tick", HTMLInputElement);
  #time = find("#past-time", HTMLInputElement);

  constructor() {
    byId("past-latest").onclick = () => this.show(this.#name);
    byId("past-close").onclick = () => this.show(undefined);
    this.#tick.onchange = () => {
      if (this.#tick.value && this.#tick.reportValidity())
        this.#load(`to=${this.#tick.valueAsNumber + 1}`);
    };
    connectTime(this.#time, (unixMs) => this.#load(`to_ms=${unixMs}`));
  }

  /** @param {string | undefined} name */
  show(name) {
    [this.#name, this.#tick.value, this.#time.value] = [name, "", ""];
    byId("past").hidden = name === undefined;
    byId("past").scrollIntoView({ block: "nearest" });
    setText(byId("past-name"), `Past of ${name}`);
    this.#load("");
  }

  /** @param {string} query */
  async #load(query) {
    const request = ++this.#requests;
    if (this.#name === undefined) return;
    this.#earlier.disabled = true;
    byId("past-values").replaceChildren();
    setText(byId("past-range"), "reading");
    const path = `v1/past/${encodeURIComponent(this.#name)}${query && `?${query}`}`;
    /** @type {PastPage | string} */
    const page = await ask(path).catch(messageOf);
    if (request !== this.#requests) return;
    if (typeof page === "string") return setText(byId("past-range"), page);
    const range = `Its changes from tick ${page.from} to ${page.to - 1}, with when each was saved.`;
    const held = page.held === undefined ? "" : ` It was already ${page.held} before those.`;
    const hasValues = page.changes.length || held;
    setText(byId("past-range"), hasValues ? range + held : "No value is kept for those ticks.");
    const gaps = page.gaps.map(({ from }) => ({ tick: from, time_ms: null, value: "no value" }));
    const changes = [...page.changes, ...gaps].sort((a, b) => b.tick - a.tick);
    const rows = changes.map(({ tick, time_ms, value }) => {
      const cells = [time_ms ? clockTime(time_ms, 3) : "", `${tick}`, value];
      return make("tr", "", ...cells.map((cell) => make("td", "", cell)));
    });
    byId("past-values").replaceChildren(...rows);
    this.#earlier.disabled = page.from <= page.first;
    this.#earlier.onclick = () => this.#load(`to=${page.from}`);
  }
}
