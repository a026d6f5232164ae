// Promises of the page that do not hold yet. Each has its account in `journal/bugs`.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Station } from "./station.js";
import { button, open, search } from "./support.js";

const known = { todo: "expected to fail: journal/bugs/a13-page-details.md", timeout: 120_000 };

test("an input that moves is live under an age limit of 200 ms", known, async (context) => {
  const station = new Station(false, " --max-age-ms 200");
  context.after(() => station.end());
  const page = await open(context, (await station.begin()).address);
  await search(page, "c0");
  const row = page.locator("#inputs tr", { has: button(page, "Track") });
  const notes = await row.evaluate(
    (it) =>
      new Promise((resolve) => {
        const byTick = new Map();
        new MutationObserver(() => {
          byTick.set(it.getAttribute("title"), it.querySelector(".note")?.textContent);
          if (byTick.size === 12) resolve([...byTick.values()]);
        }).observe(it, { attributeFilter: ["title"] });
      }),
  );
  assert.ok(notes.includes(""), `at twelve new ticks it said: ${notes}`);
});
