// What an operator does with the page, on one machine and on several hosts.

import assert from "node:assert/strict";
import { rmSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Station } from "./station.js";
import {
  awaitState,
  button,
  eventually,
  inject,
  newProfile,
  open,
  row,
  search,
} from "./support.js";

/** @typedef {import("playwright-core").Page} Page */

const LIT = ".tile .lamp[data-aspect]:not([data-aspect=''])";
const LIVE = "#values tr:not(.stale) .value";

/** @param {Page} page */
const awaitNothingLive = (page) =>
  page.locator(`${LIT}, ${LIVE}`).first().waitFor({ state: "detached" });

for (const isDeployed of [false, true]) {
  describe(isDeployed ? "on four hosts" : "on one machine", () => {
    const station = new Station(isDeployed);
    /** @type {Awaited<ReturnType<Station["begin"]>>} */
    let console;
    before(async () => void (console = await station.begin()));
    after(() => station.end());

    /** @param {import("node:test").TestContext} context */
    async function healthy(context, name = "c0", address = console.address) {
      const page = await open(context, address);
      await awaitState(page, "healthy");
      await search(page, name);
      await page.locator("#streams tr:not(.stale) .value").first().waitFor();
      return page;
    }

    /** @param {string} node @param {string} action */
    async function order(node, action) {
      const headers = { authorization: `Bearer ${console.address.split("=")[1]}` };
      const url = new URL(`v1/nodes/${node}/${action}`, console.address);
      assert.ok((await fetch(url, { method: "POST", headers })).ok);
    }

    test("a fault needs confirmation, and a double click on its remedy does no harm", async (context) => {
      const page = await healthy(context);
      /** @type {string[]} */
      const orders = [];
      page.on(
        "request",
        (it) => it.method() === "POST" && orders.push(it.url().replace(/.*\//, "")),
      );
      await button(page, "Kill").dblclick();
      await button(page, "Cancel").click();
      for (const [fault, remedy] of [
        ["Kill", "Restart"],
        ["Pause", "Resume"],
      ]) {
        const place = await button(page, remedy).boundingBox();
        await inject(page, fault);
        await button(page, remedy).dblclick({ delay: 200 });
        await awaitState(page, "healthy");
        assert.deepEqual(await button(page, remedy).boundingBox(), place);
      }
      assert.deepEqual(orders, ["hold", "restart", "pause", "resume"]);
    });

    test("a stall shows in every colouring, no value of it as live, and afterwards in the list", async (context) => {
      const page = await healthy(context);
      await inject(page, "Pause");
      await page.locator("#incidents li", { hasText: "stalled until now" }).waitFor();
      await page.locator("#colouring").selectOption("lag");
      await page.locator(".tile[aria-label=c2][data-look=waiting]").waitFor();
      await awaitNothingLive(page);

      const second = await open(context, console.address);
      await second.evaluate((live) => {
        const note = () => document.querySelector(live) && (window.name = "was live");
        new MutationObserver(note).observe(document, {
          subtree: true,
          attributes: true,
          childList: true,
        });
      }, `${LIT}, ${LIVE}`);
      await search(second, "c2");
      await row(second, "far")
        .filter({ hasText: /not live(Red|Green)/ })
        .waitFor();
      assert.equal(await second.evaluate(() => window.name), "");

      await button(page, "Resume").click();
      const entry = /\d\d:\d\d:\d\d · stall\d+ streams stalled for \d+ s, after c0 was paused/;
      await page.locator("#incidents li", { hasText: entry }).first().waitFor();
      await row(second, "far", ":not(.stale)").waitFor();
    });

    test("a hung console leaves nothing live, and the page recovers with it", async (context) => {
      const page = await healthy(context);
      await page.locator(LIT).first().waitFor();
      console.child.kill("SIGSTOP");
      context.after(() => console.child.kill("SIGCONT"));
      await awaitState(page, "offline");
      assert.equal(await page.locator(`${LIT}, ${LIVE}`).count(), 0);
      assert.equal(await page.locator("#rate output.main").innerText(), "slowest –");
      console.child.kill("SIGCONT");
      await page.locator(LIVE).first().waitFor();
    });

    test("the controls work with eight windows open", async (context) => {
      const profile = await newProfile();
      /** @type {Page[]} */
      const pages = [];
      for (let count = 0; count < 8; count++) {
        pages.push(await open(context, console.address, profile));
        await search(pages[count], "c0");
        await pages[count].locator(LIVE).first().waitFor();
      }
      await inject(pages[7], "Pause");
      await button(pages[0], "Resume").click();
      await awaitState(pages[0], "healthy");
    });

    test("a 503 ends neither the page nor an EventSource, whose ids name the run", async (context) => {
      const page = await healthy(context);
      await page.route("**/v1/*", (route) => route.fulfill({ status: 503, body: "busy" }));
      await page.locator("#summary", { hasText: "busy" }).waitFor();
      await page.unrouteAll();
      await awaitState(page, "healthy");

      /** @param {string} action */
      const orderRecorders = async (action) => {
        for (const node of ["rec-0a", "rec-0b", "rec-0c"]) await order(node, action);
      };
      await orderRecorders("hold");
      await page.evaluate(() => {
        const source = new EventSource("v1/values?streams=far");
        source.addEventListener("unavailable", () => (window.name = "unavailable"));
        source.onmessage = ({ lastEventId }) => (window.name = lastEventId);
      });
      const name = () => page.evaluate(() => window.name);
      await eventually(async () => (await name()) === "unavailable");
      await orderRecorders("restart");
      const { run } = await (await fetch(new URL("v1/map", console.address))).json();
      await eventually(async () => (await name()).startsWith(`${run}-0-`));
      const url = new URL("v1/values?streams=far", console.address);
      assert.equal((await fetch(url, { headers: { "last-event-id": "1234-0-5" } })).status, 409);
    });

    test("search takes the whole name in any case, finds sensors, and says what it lacks", async (context) => {
      const page = await healthy(context, "count_69");
      await row(page, "count_69", ".picked:not(.stale)").waitFor();
      await page.locator("#find").clear();
      await page.locator("#find").pressSequentially("ASPECT_700");
      assert.equal(await page.locator("#node-name").innerText(), "c2");
      await page.locator("#find").press("Enter");
      assert.equal(await page.locator("#node-name").innerText(), "c1");
      await search(page, "track");
      await row(page, "Track", ".picked:not(.stale)").waitFor();
      await page.locator("#find").fill("count_");
      await page.locator("#matches", { hasText: "and 62 more" }).waitFor();
      await search(page, "nowhere");
      await page.locator("#matches", { hasText: "“nowhere” was not found" }).waitFor();
    });

    test("lamps have names, and a tile says how many it leaves out", async (context) => {
      const page = await healthy(context);
      await page.locator(".lamp[title='aspect_700: Green']").waitFor();
      assert.equal(await page.locator(".tile[aria-label=c1]").getAttribute("data-more"), "+2");
    });

    test("a stream's past has each change with its tick and time, page by page", async (context) => {
      const tick = Number(await station.run(`set --dir ${station.client} Track true`));
      await station.run(`set --dir ${station.client} Track false`);
      const page = await healthy(context, "c1");
      await page.locator(".lamp[title='aspect_700: Green']").waitFor();
      await button(page, "aspect_700").click();
      const change = new RegExp(`^\\d\\d:\\d\\d:\\d\\d\\.\\d{3}${tick + 1}Red$`);
      await page.locator("#past-values tr", { hasText: change }).waitFor();
      await search(page, "count_0");
      await page.locator("#past-tick").fill("59");
      await page.locator("#past-tick").press("Enter");
      await page.locator("#past-range", { hasText: "from tick 10 to 59" }).waitFor();
      await button(page, "Earlier").click();
      await page.locator("#past-range", { hasText: "from tick 0 to 9" }).waitFor();
    });

    test("in a low window the past opens in sight, beside the value that was picked", async (context) => {
      const page = await healthy(context, "c2");
      await page.setViewportSize({ width: 1366, height: 650 });
      await button(page, "count_1").click();
      await page.locator("#past-values tr").first().waitFor();
      const parts = ["#past-name", "#past-earlier", "#past-values tr", "#values .picked", "#find"];
      for (const part of parts) {
        const isInSight = (/** @type {Element} */ element) => {
          const { x, y, width, height } = element.getBoundingClientRect();
          return element.contains(document.elementFromPoint(x + width / 2, y + height / 2));
        };
        assert.ok(await page.locator(part).first().evaluate(isInSight), part);
      }
    });

    test("a value keeps its time after a recorder was away, and each crash is listed", async (context) => {
      await order("rec-0a", "hold");
      const before = Date.now();
      const tick = Number(await station.run(`set --dir ${station.client} Track true`));
      const after = Date.now();
      await station.run(`set --dir ${station.client} Track false`);
      await sleep(1_000);
      await order("rec-0a", "restart");
      const page = await healthy(context);
      const url = new URL(`v1/past/Track?to=${tick + 1}`, console.address);
      const times = await station.run(`export --dir ${station.client} --inputs --times`);
      const time = Number(times.split("\n")[tick + 1].split(",")[2]);
      assert.ok(before <= time && time <= after, `${before} ${time} ${after}`);
      const [change] = (await (await fetch(url)).json()).changes;
      assert.ok(change.tick === tick && before <= change.time_ms && change.time_ms <= after);

      for (let count = 0; count < 9; count++) {
        let pid = 0;
        await eventually(async () => (pid = (await station.node("c1")).pid));
        process.kill(pid, "SIGKILL");
        await eventually(async () => ![null, pid].includes((await station.node("c1")).pid));
      }
      const crashes = page.locator("#incidents .restart", { hasText: "c1 was ended by signal 9" });
      await crashes.nth(8).waitFor();
    });

    test("a long banner moves nothing, and a cut list says so", async (context) => {
      const page = await healthy(context);
      const place = await page.locator(".tile").last().boundingBox();
      await page.route("**/v1/frame", async (route) => {
        const frame = await (await route.fetch()).json();
        await route.fulfill({
          json: {
            ...frame,
            summary: "very long ".repeat(80),
            unlisted: 7,
            alarms: [{ text: "one" }],
          },
        });
      });
      await page.locator("#unlisted", { hasText: "and 7 more" }).waitFor();
      await sleep(100);
      assert.deepEqual(await page.locator(".tile").last().boundingBox(), place);
      await page.unrouteAll({ behavior: "wait" });
    });

    test("a page with no token says how to get controls, and a refusal goes away", async (context) => {
      const reader = await healthy(context, "c0", console.address.split("#")[0]);
      assert.equal(await reader.locator("#controls, #try").filter({ visible: true }).count(), 0);
      assert.match(await reader.locator("#read-only:visible").innerText(), /console .* --controls/);

      const guesser = await healthy(context, "c0", `${console.address}x`);
      await inject(guesser, "Kill");
      await guesser.locator("#refusal", { hasText: "the token is not this run's" }).waitFor();
      await guesser.locator("#refusal").waitFor({ state: "hidden" });
    });

    test("a change of plan is listed beside earlier stalls, and a stream's past spans it", async (context) => {
      const page = await healthy(context);
      await inject(page, "Pause");
      await page.locator("#incidents li", { hasText: "stalled until now" }).waitFor();
      await button(page, "Resume").click();
      await awaitState(page, "healthy");
      const tick = await station.change();
      await page.locator("#incidents .change", { hasText: `from tick ${tick}` }).waitFor();
      await page.locator("#incidents .stall", { hasText: "after c0 was paused" }).first().waitFor();
      await search(page, "far");
      await page.locator("#past-range", { hasText: "from tick 0 to" }).waitFor();
      await row(page, "far", ":not(.stale)").waitFor();
    });

    test("a stop reads as one, with no rate or live value, and the page is back with the run", async (context) => {
      const own = isDeployed ? [] : [await station.machines[0].address];
      const pages = await Promise.all(
        [console.address, ...own].map((it) => healthy(context, "c0", it)),
      );
      await station.stop();
      for (const page of pages) {
        await awaitState(page, "stopped");
        assert.equal(await page.locator("#rate output.main").innerText(), "slowest –");
        await awaitNothingLive(page);
      }
      await sleep(2_500);
      assert.equal(await pages[0].locator("#summary").innerText(), "the run has stopped");
      // The run's own console has ended with it.
      const lastSeen = /^the run had stopped when last seen; no contact with the console$/;
      for (const page of pages.slice(1))
        await page.locator("#summary", { hasText: lastSeen }).waitFor();
      for (const page of pages)
        assert.equal(await page.locator("body").getAttribute("data-state"), "stopped");
      // Its survey was made a while ago, which must not read as a console that has hung.
      const frame = await (await fetch(new URL("v1/frame", console.address))).json();
      assert.equal(frame.read_after_ms, 0);
      const later = await open(context, console.address);
      await later.locator("#summary", { hasText: "the run has stopped" }).waitFor();
      await station.boot();
      for (const page of pages) await page.locator(LIVE).first().waitFor();
      for (const kind of ["start", "stop", "change"])
        await later.locator(`#incidents .${kind}`).first().waitFor();
    });

    test("a new run in the same directory is shown, and the old token is refused", async (context) => {
      const page = await healthy(context);
      await station.stop();
      rmSync(join(station.dir, isDeployed ? "bundles" : "run"), { recursive: true });
      await page.locator("body[data-state=offline], body[data-state=stopped]").waitFor();
      const reloaded = page.waitForEvent("load");
      await station.begin();
      await reloaded;
      await awaitState(page, "healthy");
      await search(page, "c0");
      await inject(page, "Kill");
      await page.locator("#refusal", { hasText: "the token is not this run's" }).waitFor();
    });
  });
}

test("an input whose safe value stands in is marked", async (context) => {
  const station = new Station(false, " --field Track --safe safe.csv");
  context.after(() => station.end());
  station.write("safe.csv", "signal,value\nTrack,true\n");
  const page = await open(context, (await station.begin()).address);
  await page.locator(".tile.substituted[aria-label=c0]").click();
  await row(page, "Track").filter({ hasText: "safe value, no readingtrue" }).waitFor();
});

test("a host's death shows as a takeover with its cause, and as lost standbys", async (context) => {
  const station = new Station(true);
  context.after(() => station.end());
  const { address } = await station.begin({ standby: true });
  const page = await open(context, address);
  await awaitState(page, "healthy");
  await station.run(`switch --dir ${station.client} --home c0`);
  const { host } = await station.node("c0");
  station.machines[Number(host.slice(1))].child.kill("SIGKILL");

  const entry = new RegExp(
    `c0.* went from host ${host} to host h\\d: the leader's host fell silent`,
  );
  await page.locator("#incidents .takeover", { hasText: entry }).waitFor();
  await page.locator(".tile.away.alone[aria-label=c0]").click();
  await page
    .locator("#partner", { hasText: `c0+standby is lost (host silent) on host ${host}` })
    .waitFor();
  await page.locator("#findings li", { hasText: /ha(s|ve) no standby/ }).waitFor();
  await page.locator(LIVE).first().waitFor();
  const metrics = await (await fetch(new URL("metrics", address))).text();
  assert.match(metrics, /led_away\{controller="c0"\} 1\n/);
  assert.match(metrics, /standbys\{state="lost"\} [1-9]/);
  assert.match(metrics, /last_takeover_timestamp_seconds\{cause="host_silent"\} [1-9]/);
  assert.match(metrics, /alarms\{kind="stream_stopped"\} 0\n/);

  station.bootHost(Number(host.slice(1)));
  await page.locator("#incidents .start", { hasText: "after a crash" }).waitFor();
  await page.locator("#incidents .takeover", { hasText: entry }).first().waitFor();
  await page.locator("#partner", { hasText: "c0+standby stands by" }).waitFor();
});
