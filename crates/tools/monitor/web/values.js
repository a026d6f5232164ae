// The table of a controller's streams and inputs. A value is stale unless it is known to be live.

/** @import { Latest, MapNode } from "./api.d.ts" */
import { Lease, ask, repeat } from "./ask.js";
import { byId, make, setText } from "./dom.js";

export class Values {
  /** @type {MapNode | undefined} */
  #node;
  /** @type {Map<string, HTMLTableRowElement>} */
  #rows = new Map();
  #lease = new Lease(() => this.#rows.forEach((row) => markLive(row, false)));

  /** @param {(name: string) => void} pick */
  constructor(pick) {
    this.pick = pick;
    repeat(() => this.#refresh());
  }

  /** @param {MapNode | undefined} node */
  choose(node) {
    [this.#node, this.#rows] = [node, new Map()];
    for (const kind of /** @type {const} */ (["streams", "inputs"])) {
      const rows = document.createDocumentFragment();
      for (const name of node?.[kind] ?? []) {
        const button = make("button", "link", name);
        button.title = "Show its past";
        button.onclick = () => this.pick(name);
        const cells = [make("td", "", button), make("td", "note"), make("td", "value")];
        this.#rows.set(name, rows.appendChild(make("tr", "stale", ...cells)));
      }
      if (rows.hasChildNodes()) rows.prepend(make("tr", "", make("th", "", kind)));
      byId(kind).replaceChildren(rows);
    }
  }

  /** @param {string | undefined} picked */
  highlight(picked) {
    this.#rows.forEach((row, name) => row.classList.toggle("picked", name === picked));
    this.#rows.get(picked ?? "")?.scrollIntoView({ block: "nearest" });
  }

  async #refresh() {
    const [node, rows, asked] = [this.#node, this.#rows, performance.now()];
    if (!node || rows.size === 0) return;
    /** @type {Latest | undefined} */
    const latest = await ask(`v1/latest/${encodeURIComponent(node.name)}`).catch(() => undefined);
    if (!latest || rows !== this.#rows) return;
    const readings = new Map(latest.values.map((reading) => [reading.name, reading]));
    rows.forEach((row, name) => {
      const reading = readings.get(name);
      if (!reading) return markLive(row, false);
      setText(row.cells[2], reading.value);
      row.title = `tick ${reading.tick}${reading.age_ms === null ? "" : `, ${reading.age_ms} ms old`}`;
      markLive(row, reading.live, reading.substitute);
    });
    this.#lease.renew(asked, latest);
  }
}

/**
 * @param {HTMLTableRowElement} row
 * @param {boolean} isLive
 */
function markLive(row, isLive, isSubstituted = false) {
  row.classList.toggle("stale", !isLive);
  row.classList.toggle("substituted", isSubstituted);
  setText(row.cells[1], !isLive ? "not live" : isSubstituted ? "safe value, no reading" : "");
}
