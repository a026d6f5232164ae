// The buttons that act on a node. Each keeps its place, and one that does harm asks first.

import { ask, messageOf } from "./ask.js";
import { byId, find, make, setText } from "./dom.js";

/** Each action in the API, with its label and the faults that it mends. */
const REMEDIES = [
  { action: "restart", label: "Restart", mends: ["down", "hung"] },
  { action: "resume", label: "Resume", mends: ["paused"] },
  { action: "heal", label: "Reconnect", mends: ["cut_off"] },
];
const FAULTS = { hold: "Kill", kill: "Crash and restart", pause: "Pause", cut: "Cut off" };

export class Controls {
  #node = "";
  /** @type {string | undefined} */
  #fault;
  /** The fault that an order was given for. Its remedy stays off, so it is not given twice. */
  #answered = "";
  #dialog = find("#confirm", HTMLDialogElement);

  /** @param {string | null} token */
  constructor(token) {
    this.token = token;
    for (const id of ["controls", "try"]) byId(id).hidden = token === null;
    byId("read-only").hidden = token !== null;
    this.remedies = REMEDIES.map(({ action, label }) => {
      const button = byId("remedies").appendChild(make("button", "", label));
      // It may be on again for the second half of a double click.
      button.onclick = ({ detail: clicks }) => clicks > 1 || this.#mend(action);
      return button;
    });
    for (const action of /** @type {(keyof typeof FAULTS)[]} */ (Object.keys(FAULTS))) {
      const button = byId("faults").appendChild(make("button", "danger", FAULTS[action]));
      button.onclick = () => this.confirm(action);
    }
    byId("cancel").onclick = () => this.#dialog.close();
  }

  /** @param {string} node */
  choose(node) {
    [this.#node, this.#answered] = [node, ""];
    setText(byId("refusal"), "");
    this.update(undefined);
  }

  /** @param {string | undefined} fault */
  update(fault) {
    if (fault !== this.#fault) {
      this.#answered = "";
      setText(byId("refusal"), "");
    }
    this.#fault = fault;
    this.remedies.forEach((button, at) => {
      button.disabled = !REMEDIES[at].mends.includes(fault ?? "") || fault === this.#answered;
    });
  }

  /** @param {keyof typeof FAULTS} action */
  confirm(action) {
    const node = this.#node;
    setText(byId("question"), `${FAULTS[action]} ${node}? Streams that need it may stall.`);
    setText(byId("go-ahead"), `${FAULTS[action]} ${node}`);
    byId("go-ahead").onclick = ({ detail: clicks }) => {
      // The dialog may have opened under the first half of a double click.
      if (clicks > 1) return;
      this.#dialog.close();
      this.#order(node, action);
    };
    this.#dialog.showModal();
  }

  /** @param {string} action */
  async #mend(action) {
    this.#answered = this.#fault ?? "";
    this.update(this.#fault);
    await this.#order(this.#node, action);
    // A node that fails again at once never shows another state.
    setTimeout(() => (this.#answered = ""), 2_000);
  }

  /**
   * @param {string} node
   * @param {string} action
   */
  async #order(node, action) {
    setText(byId("refusal"), "");
    const request = { method: "POST", headers: { authorization: `Bearer ${this.token}` } };
    await ask(`v1/nodes/${encodeURIComponent(node)}/${action}`, request).catch((error) => {
      if (node !== this.#node) return;
      const refusal = new Text(messageOf(error));
      byId("refusal").replaceChildren(refusal);
      setTimeout(() => refusal.remove(), 8_000);
    });
  }
}
