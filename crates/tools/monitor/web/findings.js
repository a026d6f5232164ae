// What is wrong now, and what has happened.

/** @import { Frame } from "./api.d.ts" */
import { byId, clockTime, make, setList, setText } from "./dom.js";

/**
 * @param {Pick<Frame, "causes" | "alarms" | "unlisted"> | undefined} frame None while there is no contact.
 * @param {(node: string) => void} openNode
 * @param {(signal: string) => void} openSignal
 */
export function listTrouble(frame, openNode, openSignal) {
  const { causes = [], alarms = [], unlisted = 0 } = frame ?? {};
  /** @type {(Frame["alarms"][0] & { detail?: string, node?: string })[]} */
  const items = [
    ...causes.map(({ kind, text, detail, remedy, nodes }) => ({
      ...{ kind, text, detail, remedy },
      node: nodes.at(0),
    })),
    ...alarms.map((it) => ({
      ...it,
      detail: it.since_ms ? `since ${clockTime(it.since_ms)}` : "",
    })),
  ];
  setList(byId("findings"), items, ({ text, detail = "", remedy, node, signal, severity }) => {
    const step = remedy ? make("small", "remedy", `Next: ${remedy}`) : "";
    const open = node ? () => openNode(node) : signal ? () => openSignal(signal) : undefined;
    if (!open) return make("li", "alarm", text, step);
    const button = make("button", "", text, make("small", "", detail));
    button.onclick = open;
    const item = make("li", node ? "" : "alarm", button, step);
    if (severity) item.dataset.severity = severity;
    return item;
  });
  const none = items.length ? "" : frame ? "None." : "Unknown.";
  setText(byId("unlisted"), unlisted ? `and ${unlisted} more, which status --json lists` : none);
}
