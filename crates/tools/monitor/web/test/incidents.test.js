// What a maintainer finds on the page during an incident, and afterwards.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Station } from "./station.js";
import { awaitState, button, eventually, inject, open, search } from "./support.js";

/** @param {import("node:test").TestContext} context @param {boolean} isDeployed */
async function begin(context, isDeployed) {
  const station = new Station(isDeployed);
  context.after(() => station.end());
  const page = await open(context, (await station.begin({ standby: true })).address);
  await awaitState(page, "healthy");
  return { station, page };
}

test("a paused supervisor invents no fault, alone or after a takeover onto its host", async (context) => {
  const { station, page } = await begin(context, true);
  const [leader, standby] = [await station.node("c0"), await station.node("c0+standby")];
  const machine = (/** @type {{ host: string }} */ node) =>
    station.machines[Number(node.host.slice(1))].child;
  const finding = (/** @type {string} */ hasText) => page.locator("#findings li", { hasText });
  await search(page, "c0");
  for (const paused of [leader, standby]) {
    machine(leader).kill("SIGCONT");
    machine(paused).kill("SIGSTOP");
    await page
      .locator("#summary", { hasText: `host ${paused.host} runs, but its supervisor` })
      .waitFor();
    await awaitState(page, "degraded");
  }
  await page
    .locator("#partner", { hasText: `is in an unknown state on host ${standby.host}` })
    .waitFor();

  machine(leader).kill("SIGKILL");
  await finding(`host ${leader.host} does not answer`).first().waitFor();
  await page.locator("#node-facts", { hasText: `controller on host ${standby.host}` }).waitFor();
  await awaitState(page, "degraded");
});

test("a console that finds no host says that nothing is known", async (context) => {
  const { station } = await begin(context, true);
  await station.stop();
  const page = await open(context, await station.start(`console --dir ${station.client}`).address);
  await awaitState(page, "unknown");
  assert.match(await page.title(), /^no host answers/);
  const note = await page.locator("#incidents-note").innerText();
  assert.equal(note, "The last events of 4 silent hosts are unknown.");
});

test("a fault has its next step, and is found again after many commands", async (context) => {
  const { station, page } = await begin(context, false);
  await search(page, "c1");
  await inject(page, "Pause");
  await page.locator("#findings .remedy", { hasText: "kill -CONT" }).waitFor();
  await button(page, "Resume").click();
  await awaitState(page, "healthy");
  for (let count = 0; count < 51; count++) await station.run("set --dir run Track true");
  const pause = page.locator("#incidents .pause", { hasText: "c1 was paused" });
  await pause.waitFor({ state: "detached" });

  await button(page, "Older").click();
  await page.locator("#incidents-note", { hasText: "New events are not added" }).waitFor();
  assert.equal(await pause.count(), 0);
  await button(page, "Older").click();
  await pause.waitFor();
  await button(page, "Live").click();
  await pause.waitFor({ state: "detached" });

  await page.locator("#incident-filter").fill("C1 -command");
  await page.locator("#incident-filter").press("Enter");
  await pause.waitFor();
  assert.equal(await page.locator("#incidents .command").count(), 0);
});

test("a double click gives one remedy, even if its button is on again for the second half", async (context) => {
  const { page } = await begin(context, false);
  await search(page, "c1");
  await inject(page, "Pause");
  const resume = button(page, "Resume");
  await resume.and(page.locator(":enabled")).waitFor();
  const orders = await resume.evaluate((/** @type {HTMLButtonElement} */ element) => {
    const send = window.fetch;
    let count = 0;
    window.fetch = (...request) => (count++, send(...request));
    for (const detail of [1, 2]) {
      element.disabled = false;
      element.dispatchEvent(new MouseEvent("click", { detail }));
    }
    window.fetch = send;
    return count;
  });
  assert.equal(orders, 1);
});

test("a page of events says if commands may be missing from it", async (context) => {
  const { station, page } = await begin(context, false);
  const supervisor = station.machines[0].child;
  supervisor.kill("SIGSTOP");
  await sleep(2_000);
  supervisor.kill("SIGCONT");
  await page.locator("#incidents .standstill").first().waitFor();
  for (const name of ["rec-0a", "rec-0b"]) process.kill((await station.node(name)).pid, "SIGSTOP");
  await button(page, "Older").click();
  await page.locator("#incidents-note", { hasText: "Commands may be missing" }).waitFor();
});

test("the open panel outlasts a change, and a hidden tab's title claims nothing", async (context) => {
  const { station, page } = await begin(context, false);
  await search(page, "far");
  await Promise.all([page.waitForEvent("load"), station.change()]);
  await page.locator("#node-name", { hasText: "c2" }).waitFor();
  await page.locator("#past-name", { hasText: "far" }).waitFor();
  await eventually(async () => (await page.title()) === "healthy · lockstep");
  await page.evaluate(() => {
    Object.defineProperty(document, "hidden", { value: true });
    document.dispatchEvent(new Event("visibilitychange"));
  });
  assert.equal(await page.title(), "not updated while hidden · lockstep");
});
