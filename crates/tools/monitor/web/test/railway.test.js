import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Site, awaitState, open } from "./support.js";

test("a railway's page shows each area with its links, and leads to an area's own page", async (context) => {
  const site = new Site();
  context.after(() => site.end());
  await site.run("generate line --controllers 2 --areas 2 --out .");
  // Loopback addresses that no other test on this machine has.
  const net = `127.${1 + ((process.pid >> 8) % 250)}.${process.pid % 256}`;
  const hosts = readFileSync(join(site.dir, "hosts.toml"), "utf8");
  site.write("hosts.toml", hosts.replace(/127\.0\.(\d)\.(\d)/g, `${net}.$1$2`));
  const files = "model.lus --placement placement.csv --safe safe.csv --links links.csv";
  await site.run(`bundle ${files} --random-inputs --max-age-ms 2000 --hosts hosts.toml --out all`);
  for (const area of ["a1", "a2"]) {
    for (const host of "abc") site.start(`host all/areas/${area}/hosts/${area}${host}`);
  }
  await site.run("begin --bundles all");
  const console = site.start("console --dir all/reader --port 0");
  const page = await open(context, await console.address);
  await page.getByText("from a2: 3 of 3 links live").waitFor();

  await site.run("stop --dir all/client/areas/a2");
  await page.getByText("telegram_1.train to beyond_0_1.train has fallen").waitFor();
  await page.getByText("from a1: 0 of 3 links live, 3 unknown").waitFor();

  await page.getByRole("link", { name: "a1" }).click();
  await page.locator(".tile").first().waitFor();
  await page.locator("#findings", { hasText: "fallen to" }).waitFor();
  await page.locator('.tile[data-look="root"]').first().waitFor({ state: "detached" });
  await page.goBack();
  await page.getByRole("link", { name: "a1" }).waitFor();
  console.child.kill("SIGSTOP");
  await awaitState(page, "offline");
});
