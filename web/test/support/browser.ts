// The Chromium on this machine. Playwright's own download is not needed.

import assert from "node:assert/strict";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { delimiter, join } from "node:path";
import type { TestContext } from "node:test";
import { fileURLToPath } from "node:url";
import { build } from "esbuild";
import { chromium, type Browser, type Page } from "playwright-core";
import { TIMEOUT_MS } from "./server.js";

const NAMES = ["chromium", "chromium-browser", "google-chrome"];

export function launchBrowser(): Promise<Browser> {
  const folders = process.env.PATH?.split(delimiter) ?? [];
  const onPath = NAMES.flatMap((name) => folders.map((folder) => join(folder, name)));
  const executablePath = process.env.CHROMIUM ?? onPath.find(existsSync);
  if (!executablePath) throw new Error("install Chromium, or name its program in CHROMIUM");
  return chromium.launch({ executablePath });
}

/** A page whose uncaught errors fail the test. It takes the test cluster's own certificates. */
export async function openPage(t: TestContext, url: string): Promise<Page> {
  const browser = await launchBrowser();
  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  const errors: Error[] = [];
  page.on("pageerror", (error) => errors.push(error));
  page.on("dialog", (dialog) => {
    if (dialog.type() === "alert") errors.push(new Error(dialog.message()));
    return dialog.accept();
  });
  t.after(async () => {
    await browser.close();
    assert.deepEqual(errors, []);
  });
  page.setDefaultTimeout(TIMEOUT_MS);
  await page.goto(url);
  return page;
}

/** Gives the page the SDK as `sdk`, at an address from which it may use WebTransport. */
export async function serveSdk(page: Page): Promise<void> {
  const entryPoints = [fileURLToPath(new URL("../../sdk/src/index.ts", import.meta.url))];
  const built = await build({ entryPoints, bundle: true, globalName: "sdk", write: false });
  const server = createServer((_, response) => response.end("<body>")).listen(0, "127.0.0.1");
  await once(server, "listening");
  await page.goto(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);
  server.close();
  await page.addScriptTag({ content: built.outputFiles[0]!.text });
}

/** The value beside `name` in one of the console's lists of facts. */
export async function fact(page: Page, name: string): Promise<string> {
  return (await page.locator(`[data-fact="${name}"]`).textContent()) ?? "";
}

export const press = (page: Page, name: string) =>
  page.getByRole("button", { name, exact: true }).click();
export const follow = (page: Page, name: string) =>
  page.getByRole("link", { name, exact: true }).click();

export const card = (page: Page, name: string) =>
  page.locator(".card", { has: page.getByRole("heading", { name, exact: true }) });

/** Checks that the page fits a phone and a desktop, and saves pictures of it if SCREENSHOTS names a folder. */
export async function checkAtEachWidth(page: Page, name: string): Promise<void> {
  for (const width of [390, 1280]) {
    await page.setViewportSize({ width, height: 800 });
    const folder = process.env.SCREENSHOTS;
    if (folder) await page.screenshot({ path: `${folder}/${name}-${width}.png`, fullPage: true });
    assert.ok(
      await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth),
      `${name} is too wide`,
    );
  }
}
