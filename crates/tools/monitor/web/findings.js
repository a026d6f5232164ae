// What is wrong now, and what has happened.

/** @import { Frame } from "./api.d.ts" */
import { byId, make, setList, setText } from "./dom.js";

/**
 * @param {Pick<Frame, "causes" | "alarms" | "unlisted">} frame
 * @param {(name: string) => void} open
 */
export function listTrouble({ causes, alarms, unlisted }, open) {
  const items = [
    ...alarms.map(({ text, remedy }) => ({ text, detail: "", remedy, node: undefined })),
    ...causes.map(({ text, detail = "", remedy, nodes }) => ({
      text,
      detail,
      remedy,
      node: nodes.at(0),
    })),
  ];
  byId("trouble").hidden = items.length === 0;
  setList(byId("findings"), items, ({ text, detail, remedy, node }) => {
    const step = remedy ? make("small", "remedy", `Next: ${remedy}`) : "";
    if (node === undefined) return make("li", "alarm", text, step);
    const button = make("button", "", text, make("small", "", detail));
    button.onclick = () => open(node);
    return make("li", "", button, step);
  });
  setText(byId("unlisted"), unlisted ? `and ${unlisted} more, which status --json lists` : "");
}
