// A real browser and real clusters. Time limits only turn a hang into a failure.
//
//   LOCKSTEP  the binary (default: this checkout's debug build)
//   CHROMIUM  the browser (default: `chromium` on the PATH)

import assert from "node:assert/strict";
import { execFile, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { chromium } from "playwright-core";

/** @typedef {import("playwright-core").Page} Page */

const PATIENCE_MS = Number(process.env.PATIENCE_MS ?? 60_000);
const binary =
  process.env.LOCKSTEP ??
  fileURLToPath(new URL("../../../../../target/debug/lockstep", import.meta.url));
const executablePath =
  process.env.CHROMIUM ??
  execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim();

const browser = await chromium.launch({
  executablePath,
  args: ["--disable-gpu", "--disable-quic"],
});
after(() => browser.close());

/** One profile's windows share its connections. */
export const newProfile = () => browser.newContext({ viewport: { width: 1400, height: 850 } });

/**
 * Opens the page. The test fails on a script error, or on a request to anywhere else.
 * @param {import("node:test").TestContext} context
 * @param {string} url
 * @param {import("playwright-core").BrowserContext} [profile]
 */
export async function open(context, url, profile) {
  const page = await (profile ?? (await newProfile())).newPage();
  page.setDefaultTimeout(PATIENCE_MS);
  /** @type {string[]} */
  const mishaps = [];
  page.on("pageerror", (error) => mishaps.push(error.message));
  page.on(
    "request",
    (it) => new URL(it.url()).origin === new URL(url).origin || mishaps.push(it.url()),
  );
  context.after(async () => {
    await page.close();
    assert.deepEqual(mishaps, []);
  });
  await page.goto(url);
  return page;
}

/** @param {Page} page @param {string} name */
export const button = (page, name) => page.getByRole("button", { name, exact: true });

/** @param {Page} page @param {string} name */
export const row = (page, name, state = "") =>
  page.locator(`#values tr${state}`, { has: button(page, name) });

/** @param {Page} page @param {string} state */
export const awaitState = (page, state) => page.locator(`body[data-state=${state}]`).waitFor();

/** Presses a button that injects a fault, and confirms. @param {Page} page @param {string} name */
export async function inject(page, name) {
  await button(page, name).click();
  await page.locator("#go-ahead").click();
}

/** @param {Page} page @param {string} name */
export async function search(page, name) {
  await page.locator(".tile").first().waitFor();
  await page.locator("#find").fill(name);
  await page.locator("#find").press("Enter");
}

/** @param {() => Promise<unknown>} holds */
export async function eventually(holds) {
  for (const began = Date.now(); !(await holds().catch(() => false)); await sleep(100)) {
    assert.ok(Date.now() - began < PATIENCE_MS, `never: ${holds}`);
  }
}

/** A directory, and the commands that run in it. */
export class Site {
  dir = mkdtempSync(join(tmpdir(), "lockstep-page-"));
  /** @type {import("node:child_process").ChildProcess[]} */
  #children = [];

  /** @param {string} name @param {string} text */
  write(name, text) {
    writeFileSync(join(this.dir, name), text);
  }

  /** @param {string} line */
  async run(line) {
    return (await promisify(execFile)(binary, line.split(" "), { cwd: this.dir })).stdout;
  }

  /** @param {string} line */
  start(line) {
    const child = spawn(binary, line.split(" "), { cwd: this.dir });
    this.#children.push(child);
    /** @type {Promise<string>} The page's, if it serves one. */
    const address = new Promise((resolve) => {
      for (const output of [child.stdout, child.stderr]) {
        createInterface(output).on("line", (text) => {
          const found = /http:\S+/.exec(text);
          if (found) resolve(found[0]);
        });
      }
      child.on("close", () => resolve(`${line} printed no address`));
    });
    return { child, address, exit: once(child, "exit") };
  }

  async end() {
    const live = this.#children.filter((it) => it.exitCode === null && it.signalCode === null);
    live.forEach((child) => child.kill() && child.kill("SIGCONT"));
    await Promise.all(live.map((child) => once(child, "exit")));
    rmSync(this.dir, { recursive: true, force: true });
  }
}
