// What the page says of the checks and of the history, after more than a minute of running.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Station } from "./station.js";
import { awaitState, open, search } from "./support.js";

test("a pause of the checker's supervisor raises no alarm about checks or volumes", async (context) => {
  const station = new Station(true);
  context.after(() => station.end());
  const page = await open(context, (await station.begin()).address);
  await awaitState(page, "healthy");
  // The other checkers have then stood by for longer than the alarm's minute.
  await sleep(62_000);
  await page.evaluate(() => {
    const findings = document.querySelector("#findings");
    const note = () => (window.name += findings?.textContent ?? "");
    new MutationObserver(note).observe(document.body, { subtree: true, childList: true });
  });
  const { host } = await station.node("rec-0a");
  station.machines[Number(host.slice(1))].child.kill("SIGSTOP");
  await page.locator("#summary", { hasText: `host ${host} runs, but its supervisor` }).waitFor();
  // That host's recorder seals a volume meanwhile, which its peers cannot fetch.
  await sleep(20_000);
  const shown = await page.evaluate(() => window.name);
  assert.match(shown, /its supervisor/);
  assert.equal(/.{0,80}(through its checks|volume).{0,80}/.exec(shown)?.[0], undefined);
});

test("a value that has held since before a page of its past is not listed as a change", async (context) => {
  const station = new Station(false);
  context.after(() => station.end());
  const page = await open(context, (await station.begin()).address);
  // A run takes ten minutes to give such a page.
  const json = { first: 0, from: 30_000, to: 60_000, changes: [], held: "Green", gaps: [] };
  await page.route("**/v1/past/**", (route) => route.fulfill({ json }));
  await search(page, "far");
  await page.locator("#past-range", { hasText: "It was already Green before those." }).waitFor();
  assert.equal(await page.locator("#past-values tr").count(), 0);
});
