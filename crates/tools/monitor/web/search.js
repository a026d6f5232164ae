// Finds nodes, and any model's streams and inputs, by any part of a name, in any case. Typing alone opens nothing.

/** @import { Layout } from "./api.d.ts" */
import { byId, find, make } from "./dom.js";

const LISTED = 8;

/**
 * @param {Layout} layout
 * @param {(node: number | undefined, column?: string) => void} choose
 */
export function connectSearch(layout, choose) {
  const [box, list] = [find("#find", HTMLInputElement), byId("matches")];
  const present = layout.nodes.flatMap(({ name, role, streams, inputs }, node) => [
    { name, node, about: role, column: undefined },
    ...streams.map((column) => ({ name: column, node, about: `stream on ${name}`, column })),
    ...inputs.map((column) => ({ name: column, node, about: `input on ${name}`, column })),
  ]);
  const former = Object.entries(layout.former).map(([name, tick]) => ({
    name,
    node: undefined,
    about: `in no model since tick ${tick}`,
    column: name,
  }));
  const entries = [...present, ...former];

  box.oninput = () => {
    const typed = box.value.trim();
    const part = typed.toLowerCase();
    const matches = entries.filter(({ name }) => name.toLowerCase().includes(part));
    // The shortest is the whole name, if there is one.
    matches.sort(
      (a, b) => a.name.length - b.name.length || +(b.name === typed) - +(a.name === typed),
    );
    const items = matches.slice(0, LISTED).map(({ name, node, about, column }) => {
      const button = make("button", "", name, make("small", "", about));
      button.onclick = () => {
        list.hidden = true;
        choose(node, column);
      };
      return make("li", "", button);
    });
    if (matches.length === 0) items.push(make("li", "muted", `“${typed}” was not found`));
    if (matches.length > LISTED)
      items.push(make("li", "muted", `and ${matches.length - LISTED} more`));
    list.replaceChildren(...items);
    list.hidden = typed === "";
  };
  box.onkeydown = ({ key }) => {
    if (key === "Enter" && box.value.trim()) list.querySelector("button")?.click();
  };
  document.addEventListener("click", ({ target }) => {
    if (target !== box) list.hidden = true;
  });
}
