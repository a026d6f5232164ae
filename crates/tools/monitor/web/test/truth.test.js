// What the page says while hosts are silent or gone, leads move, and models change.

import assert from "node:assert/strict";
import { readFileSync, readdirSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Station } from "./station.js";
import { awaitState, button, eventually, inject, open, row, search } from "./support.js";

/** @typedef {import("playwright-core").Page} Page */
/** @typedef {import("node:test").TestContext} Context */

/** @param {Context} context @param {boolean} isDeployed */
async function begin(context, isDeployed, { options = "", standby = false } = {}) {
  const station = new Station(isDeployed, options);
  context.after(() => station.end());
  station.write("safe.csv", "signal,value\nTrack,true\n");
  const console = await station.begin({ standby });
  const page = await open(context, console.address);
  return { station, console, page };
}

/** A process and its children. @param {number | undefined} pid */
function family(pid) {
  const children = readdirSync(`/proc/${pid}/task`).flatMap((task) =>
    readFileSync(`/proc/${pid}/task/${task}/children`, "utf8").split(" ").filter(Boolean),
  );
  return [pid, ...children].map(Number);
}

/**
 * Whether the page keeps contact and all its values live, until one has shown so many more ticks.
 * @param {Page} page
 */
const staysLive = (page, ticks = 12) =>
  page.evaluate(
    (ticks) =>
      new Promise((resolve) => {
        const shown = new Set();
        const look = () => {
          const { state } = document.body.dataset;
          if (state === "offline" || document.querySelector("#values .stale")) resolve(false);
          shown.add(document.querySelector("#values tr[title]")?.getAttribute("title"));
          if (shown.size > ticks) resolve(true);
        };
        new MutationObserver(look).observe(document.body, { subtree: true, attributes: true });
        look();
      }),
    ticks,
  );

test("one host's farewell is not the run's, even once no host answers", async (context) => {
  const { station, page } = await begin(context, true);
  await awaitState(page, "healthy");
  await page.evaluate(() => {
    const note = () => document.body.dataset.state === "stopped" && (window.name = "stopped");
    new MutationObserver(note).observe(document.body, { attributes: true });
  });
  // A `stop` reaches only the host of one recorder, since the others are down.
  const reached = Number((await station.node("rec-0a")).host.slice(1));
  const others = [0, 1, 2, 3].filter((host) => host !== reached);
  others.forEach((host) => station.machines[host].child.kill("SIGKILL"));
  await Promise.all(others.map((host) => station.machines[host].exit));
  await assert.rejects(station.stop(), /did not confirm/);
  await station.machines[reached].exit;
  await page.locator("#summary", { hasText: /^no host answers/ }).waitFor();
  await station.boot();
  await awaitState(page, "healthy");
  assert.equal(await page.evaluate(() => window.name), "");
});

test("a page that has lost its console in a stop does not say that the run stands", async (context) => {
  const { station, console, page } = await begin(context, false);
  await awaitState(page, "healthy");
  await station.stop();
  await page.locator("#summary", { hasText: /^the run has stopped$/ }).waitFor();
  console.child.kill("SIGKILL");
  await station.boot();
  const words = /^the run had stopped when last seen; no contact with the console$/;
  await page.locator("#summary", { hasText: words }).waitFor();
});

test("a paused host or recorder is named, and two pages keep all else live", async (context) => {
  const { station, console, page } = await begin(context, true, { standby: true });
  const pages = [page, await open(context, console.address)];
  for (const it of pages) await search(it, "c0");
  for (const isWholeHost of [true, false]) {
    await awaitState(page, "healthy");
    const { host, pid } = await station.node("rec-0c");
    const paused = isWholeHost ? family(station.machines[Number(host.slice(1))].child.pid) : [pid];
    paused.forEach((it) => process.kill(it, "SIGSTOP"));
    try {
      const name = isWholeHost ? `host ${host}` : "rec-0c";
      for (const it of pages) await it.locator("#findings li", { hasText: name }).first().waitFor();
      // A starved machine makes values late by itself, now and then.
      await eventually(async () =>
        (await Promise.all(pages.map((it) => staysLive(it)))).every(Boolean),
      );
    } finally {
      paused.forEach((it) => process.kill(it, "SIGCONT"));
    }
  }
});

test("an input is live under an age limit of 200 ms for as long as it moves", async (context) => {
  const { page } = await begin(context, false, { options: " --max-age-ms 200" });
  await search(page, "c0");
  await row(page, "Track", ":not(.stale)").waitFor();
  await inject(page, "Pause");
  await page.locator("#incidents li", { hasText: "stalled until now" }).waitFor();
  await row(page, "Track", ".stale").waitFor();
});

test("a value is marked as a substitute by its own tick, and not by the last frame", async (context) => {
  const { station, page } = await begin(context, false, {
    options: " --field Track --safe safe.csv",
  });
  await search(page, "c0");
  await row(page, "Track").filter({ hasText: "safe value, no readingtrue" }).waitFor();
  await page.route("**/v1/frame", async (route) => {
    const frame = await (await route.fetch()).json();
    await route.fulfill({ json: { ...frame, substituted: ["Track"] } });
  });
  const { stdin } = station.start("field --dir run").child;
  const bootMs = () => Math.round(1000 * parseFloat(readFileSync("/proc/uptime", "utf8")));
  const scans = setInterval(() => stdin.write(`{"@taken_ms": ${bootMs()}, "Track": false}\n`), 10);
  try {
    await row(page, "Track", ":not(.substituted)")
      .filter({ hasText: /^Trackfalse$/ })
      .waitFor();
  } finally {
    clearInterval(scans);
    await page.unrouteAll({ behavior: "wait" });
  }
});

test("after a takeover, events have the name that the button had", async (context) => {
  const { station, page } = await begin(context, false, { options: " --standby" });
  await search(page, "c0");
  const entry = page.locator("#incidents .command", { hasText: "kill c0 (instance c0+standby)" });
  // A busy machine may take the lead home again first.
  await eventually(async () => {
    await awaitState(page, "healthy");
    if ((await station.node("c0")).at_home) await station.run("switch --dir run c0");
    await inject(page, "Crash and restart");
    await entry.first().waitFor({ timeout: 5_000 });
    return true;
  });
  const death = "c0 (instance c0+standby) was ended by signal 9";
  await page.locator("#incidents li", { hasText: death }).first().waitFor();
});

test("the stop of a deployment is listed with all its hosts", async (context) => {
  const { station, page } = await begin(context, true);
  await awaitState(page, "healthy");
  // The page asks nothing for longer than hosts stay by themselves. On a starved machine, none waits for it.
  await eventually(async () => {
    await page.waitForResponse("**/v1/frame");
    const late = sleep(3_000);
    await page.route("**/v1/**", (route) => late.then(() => route.continue()));
    await Promise.all([station.stop(), late]);
    await page.unrouteAll({ behavior: "wait" });
    await awaitState(page, "stopped");
    const last = await page.locator("#incidents :is(.start, .stop)").first().innerText();
    if (last.endsWith("host h0 and 3 more stopped")) return true;
    await station.boot();
    await awaitState(page, "healthy");
  });
});

test("the past says where a model lacked the stream", async (context) => {
  const { station, page } = await begin(context, false);
  await awaitState(page, "healthy");
  const dropped = await station.change("spare_4");
  const back = await station.change();
  await page.locator("#incidents .change", { hasText: `from tick ${back}` }).waitFor();
  await search(page, "c1");
  await button(page, "spare_4").click();
  await page.locator("#past-values tr", { hasText: new RegExp(`^${dropped}no value$`) }).waitFor();
});
