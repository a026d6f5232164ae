// Looking back, and what an operator sees without scrolling on a small screen.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Station } from "./station.js";
import { awaitState, button, eventually, inject, open, search } from "./support.js";

/**
 * How many of these are wholly in the window, and in each box that scrolls them.
 * @param {import("playwright-core").Locator} all
 */
const countInSight = (all) =>
  all.evaluateAll(async (elements) => {
    const ratios = elements.map(
      (element) =>
        new Promise((resolve) => {
          new IntersectionObserver(([it]) => resolve(it.intersectionRatio)).observe(element);
        }),
    );
    return (await Promise.all(ratios)).filter((ratio) => ratio > 0.99).length;
  });

/** As a box for a date and a time holds it. @param {Date} time */
const local = (time) =>
  new Date(time.getTime() - time.getTimezoneOffset() * 60_000)
    .toISOString()
    .slice(0, 19)
    .replace(/:00$/, "");

test("at 1280 by 800, a dead standby's next step and four events are in sight", async (context) => {
  const station = new Station(true);
  context.after(() => station.end());
  const page = await open(context, (await station.begin({ standby: true })).address);
  await page.setViewportSize({ width: 1280, height: 800 });
  await awaitState(page, "healthy");
  for (let count = 0; count < 6; count++) await station.run(`set --dir bundles/client Track true`);
  await search(page, "c2+standby");
  await inject(page, "Kill");
  await search(page, "far");
  const steps = page.locator("#findings .remedy");
  await steps.filter({ hasText: "Restart that standby" }).first().waitFor();
  assert.doesNotMatch((await steps.allInnerTexts()).join(), /replace/);
  // News rebuilds a list, and the items that were being measured are then in no window.
  await eventually(async () => (await countInSight(steps.first())) === 1);
  await eventually(async () => (await countInSight(page.locator("#incidents li"))) > 3);
  assert.ok(await page.evaluate(() => document.documentElement.scrollHeight <= innerHeight));
  if (process.env.SHOTS) await page.screenshot({ path: `${process.env.SHOTS}/standby.png` });
});

test("a stream that a change has dropped and the events are found by time of day", async (context) => {
  const station = new Station(false);
  context.after(() => station.end());
  const page = await open(context, (await station.begin()).address);
  await awaitState(page, "healthy");
  const between = new Date();
  await sleep(1_100);
  await station.run("set --dir run Track true");
  await Promise.all([page.waitForEvent("load"), station.change("spare_4")]);
  await search(page, "spare_4");
  const newest = page.locator("#past-values tr").first();
  await newest.filter({ hasText: "Red" }).waitFor();
  await page.locator("#past-time").fill(local(between));
  await newest.filter({ hasText: "Green" }).waitFor();

  const set = page.locator("#incidents .command", { hasText: "set Track" });
  await set.waitFor();
  await page.locator("#incident-time").fill(local(between));
  await page.locator("#incidents-note", { hasText: "New events are not added" }).waitFor();
  assert.equal(await set.count(), 0);
  if (process.env.SHOTS) await page.screenshot({ path: `${process.env.SHOTS}/past.png` });
  await button(page, "Live").click();
  await set.waitFor();
});

test("a declared alarm is text, has its start, and leads to its past", async (context) => {
  const station = new Station(false, " --alarms alarms.csv");
  context.after(() => station.end());
  station.write("model.lus", "node m(stuck: bool) returns (jam: bool); let jam = stuck; tel");
  station.write("placement.csv", "signal,controller\nstuck,c0\njam,c0\n");
  station.write("alarms.csv", "signal,severity,text\njam,high,<b id=injected>Jammed</b>\n");
  const page = await open(context, (await station.begin()).address);
  await awaitState(page, "healthy");
  await station.run("set --dir run stuck true");
  await awaitState(page, "degraded");
  const alarm = page.locator("#findings [data-severity=high] button");
  assert.match(await alarm.innerText(), /^<b id=injected>Jammed<\/b>.*\nsince \d\d:\d\d:\d\d$/);
  await alarm.click();
  // The past is read once. Late recorders may refuse that, or lack the last tick, and an operator then asks again.
  const raised = page.locator("#past-values tr", { hasText: "true" });
  const askAgain = async () => {
    context.diagnostic(await page.locator("#past-range").innerText());
    await page.locator("#past-latest").click();
  };
  await eventually(() => raised.waitFor({ timeout: 5_000 }).then(() => true, askAgain));
  await page.locator("#incidents .alarm", { hasText: "Jammed" }).waitFor();
  if (process.env.SHOTS) await page.screenshot({ path: `${process.env.SHOTS}/alarm.png` });
});
