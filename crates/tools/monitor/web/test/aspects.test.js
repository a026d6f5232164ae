// How aspects are drawn.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Site, open } from "./support.js";

test("an aspect of two colours looks like neither alone", async (context) => {
  const site = new Site();
  context.after(() => site.end());
  site.write(
    "model.lus",
    `type Aspect = enum { Red, RedYellow, Yellow, Green };
node main(x: bool) returns (a, b, c: Aspect);
let a = if x then Green else Red; b = if x then Green else RedYellow; c = if x then Green else Yellow; tel
`,
  );
  const page = await open(
    context,
    await site.start("run model.lus --controllers 1 --dir run").address,
  );
  const looks = await page.waitForFunction(() => {
    const lamps = [...document.querySelectorAll(".tile .lamp[data-aspect]:not([data-aspect=''])")];
    return lamps.length === 3 && lamps.map((lamp) => getComputedStyle(lamp).background);
  });
  assert.equal(new Set((await looks.jsonValue()) || []).size, 3);
});
