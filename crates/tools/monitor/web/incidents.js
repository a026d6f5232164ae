// What has happened: the latest events as they come, or a page of all that the hosts have kept.

/** @import { Frame, Incident, IncidentPage } from "./api.d.ts" */
import { ask, messageOf } from "./ask.js";
import { byId, clockTime, connectTime, counted, find, make, setList, setText } from "./dom.js";

export class Incidents {
  #filter = find("#incident-filter", HTMLInputElement);
  #time = find("#incident-time", HTMLInputElement);
  #earlier = find("#incidents-earlier", HTMLButtonElement);
  /** @type {Promise<IncidentPage> | undefined} The page that was last asked for. None while the list is live. */
  #wanted;
  /** @type {number | undefined} Where the page that is shown begins. */
  #from;

  constructor() {
    this.#filter.onchange = () => (this.#filter.value.trim() ? this.#load() : this.#follow());
    this.#earlier.onclick = () =>
      this.#load(this.#from === undefined ? {} : { to: `${this.#from}` });
    connectTime(this.#time, (unixMs) => this.#load({ to_ms: `${unixMs}` }));
    byId("incidents-live").onclick = () => this.#follow();
  }

  /** @param {Frame} frame */
  update(frame) {
    if (this.#wanted) return;
    const { incidents, silent_hosts: silent } = frame;
    let note = incidents.length || silent ? "" : "None so far.";
    if (frame.earlier_incidents) note = "There are earlier events.";
    if (frame.incidents_are_partial) note = "This list lacks some events. Older has them all.";
    show(incidents, note, silent);
  }

  #follow() {
    this.#wanted = this.#from = undefined;
    this.#filter.value = this.#time.value = "";
    this.#earlier.disabled = false;
    byId("incidents-live").hidden = true;
  }

  /** @param {Record<string, string>} [end] Where the page ends. */
  async #load(end) {
    const query = new URLSearchParams({ filter: this.#filter.value, ...end });
    /** @type {Promise<IncidentPage>} */
    const wanted = (this.#wanted = ask(`v1/incidents?${query}`));
    byId("incidents-live").hidden = false;
    const page = await wanted.catch(messageOf);
    if (wanted !== this.#wanted) return;
    if (typeof page === "string") return show([], page, 0);
    this.#from = page.from;
    this.#earlier.disabled = page.from === 0;
    const range = page.to ? `${page.from + 1} to ${page.to} of ${page.total}` : "None found";
    const doubt = page.may_lack_commands ? " Commands may be missing." : "";
    show(page.incidents, `${range}. New events are not added.${doubt}`, page.silent_hosts);
  }
}

/**
 * @param {Incident[]} incidents
 * @param {string} note
 * @param {number} silent How many hosts have not answered.
 */
function show(incidents, note, silent) {
  const items = incidents.map(({ kind, time_ms, text }) => [kind, clockTime(time_ms), text]);
  setList(byId("incidents"), items, ([kind, time, text]) =>
    make("li", kind, make("small", "", `${time} · ${kind}`), text),
  );
  const doubt = silent ? `The last events of ${counted(silent, "silent host")} are unknown.` : "";
  setText(byId("incidents-note"), `${note} ${doubt}`.trim());
}
