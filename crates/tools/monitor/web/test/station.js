// A small model that has what the page once got wrong: many streams on one controller, more aspects
// than fit a tile, and names that begin alike. It runs on one machine, or on four hosts.

import { mkdtempSync, readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { Site } from "./support.js";

const COUNTS = Array.from({ length: 70 }, (_, n) => `count_${n}`);
const SPARES = Array.from({ length: 5 }, (_, n) => `spare_${n}`);
const MODEL = `type Aspect = enum { Red, Green };
node main(Track: bool) returns (aspect_70, aspect_700, far, ${SPARES}: Aspect; ${COUNTS}: int);
let
  aspect_70 = if Track then Red else Green;
  aspect_700 = Red -> pre aspect_70;
  far = Red -> pre aspect_700;
  ${SPARES.map((name) => `${name} = aspect_700;`).join("\n")}
  ${COUNTS.map((name) => `${name} = 0 -> pre ${name} + (if far = Red then 1 else 2);`).join("\n")}
tel
`;
const PLACES = {
  c0: ["Track", "aspect_70"],
  c1: ["aspect_700", ...SPARES],
  c2: ["far", ...COUNTS],
};
const PLAN = "model.lus --placement placement.csv";

export class Station extends Site {
  /** @type {ReturnType<Site["start"]>[]} The run, or the hosts. */
  machines = [];

  /** @param {boolean} isDeployed */
  constructor(isDeployed, options = "") {
    super();
    this.isDeployed = isDeployed;
    this.options = options;
    this.client = isDeployed ? "bundles/client" : "run";
    const rows = Object.entries(PLACES).flatMap(([at, names]) =>
      names.map((it) => `${it},${at}\n`),
    );
    this.write("model.lus", MODEL);
    this.write("placement.csv", `signal,controller\n${rows.join("")}`);
  }

  /** Begins at tick 0, and starts a console with controls. */
  async begin({ standby = false } = {}) {
    if (this.isDeployed) {
      // Loopback addresses that no other test on this machine has.
      const net = `127.${1 + ((process.pid >> 8) % 250)}.${process.pid % 256}`;
      const hosts = [0, 1, 2, 3].map((n) => `[[host]]\nname = 'h${n}'\naddress = '${net}.2${n}'\n`);
      this.write("hosts.toml", `standby = ${standby}\n${hosts.join("")}`);
      await this.run(`bundle ${PLAN} --hosts hosts.toml --out bundles${this.options}`);
    }
    await this.boot();
    if (this.isDeployed) await this.run("begin --bundles bundles");
    const console = this.start(`console --dir ${this.client} --controls`);
    return { child: console.child, address: await console.address };
  }

  async boot() {
    if (this.isDeployed) this.machines = [0, 1, 2, 3].map((host) => this.bootHost(host));
    else await (this.machines = [this.start(`run ${PLAN} --dir run${this.options}`)])[0].address;
  }

  /** @param {number} host */
  bootHost(host) {
    return this.start(`host bundles/hosts/h${host}`);
  }

  /**
   * Changes a constant of the running model, and gives the first tick of the new one.
   * @param {string} [hidden] The last of the spares, if that is to be no output of it.
   */
  async change(hidden) {
    const model = MODEL.replaceAll("else 2", "else 3");
    const local = () =>
      model.replace(`,${hidden}:`, ":").replace("let", `var ${hidden}: Aspect;\nlet`);
    this.write("model.lus", hidden ? local() : model);
    const where = this.isDeployed ? "--bundles bundles --hosts hosts.toml" : "--dir run";
    const out = mkdtempSync(join(this.dir, "draft"));
    const change = `change ${where} ${PLAN} --out ${out} --yes`;
    const tick = await this.run(change).catch((refusal) => {
      const draft = readdirSync(out).find((name) => name.endsWith(".csv"));
      if (!draft) throw refusal;
      this.write("carry.csv", readFileSync(join(out, draft), "utf8").replaceAll(",no,", ",yes,"));
      return this.run(`${change} --carry carry.csv`);
    });
    return Number(tick);
  }

  async stop() {
    await this.run(`stop --dir ${this.client}`);
    await Promise.all(this.machines.map((machine) => machine.exit));
  }

  /** @param {string} name */
  async node(name) {
    const { nodes } = JSON.parse(await this.run(`status --dir ${this.client} --json`));
    return nodes.find((/** @type {{ name: string }} */ node) => node.name === name);
  }
}
