// Maps the URL's fragment to a view, and keeps that view up to date.

import { createAccountView, createUnresolvedKeyView, findKeys } from "./accounts.js";
import { UnreachableError } from "./api.js";
import { createPlaceholder, createSection, setContent } from "./elements.js";
import { createBalancesView, createSettlementView, createSettlementsView, createValidatorsView } from "./ledger.js";
import { createRoundListView, createRoundView } from "./rounds.js";

// `createView` gets the groups of `pattern`. With `getVersion`, it runs only when that changes.
const ROUTES = [
  {
    pattern: /^round\/(\d{1,15})(?:\/(?:(failed-audits|passed-audits|refunds|workers)\/)?([0-9a-f]{64}))?$/,
    createView: (number, table, after) => createRoundView(state.status, Number(number), table, after),
    getVersion: () => state.historyId,
  },
  {
    pattern: /^rounds(?:\/(\d{1,15}))?$/,
    createView: (before) => createRoundListView(state.status, before),
    getVersion: () => [state.historyId, state.status.version],
  },
  {
    pattern: /^settlements(?:\/(\d{1,15}))?$/,
    createView: createSettlementsView,
    getVersion: () => [state.historyId, state.status.version, state.totals],
  },
  {
    pattern: /^settlement\/(\d{1,15})(?:\/(\d{1,15}))?$/,
    createView: createSettlementView,
    getVersion: () => state.historyId,
  },
  { pattern: /^balances(?:\/([0-9a-f]{64}))?$/, createView: createBalancesView },
  { pattern: /^validators$/, createView: () => createValidatorsView(state.status) },
  { pattern: /^([0-9a-f]{8,64})(?:\/(\d{1,15}))?$/, createView: createKeyView },
  { pattern: /^lookup$/, createView: createLookupView },
  { pattern: /^$/, createView: () => [] },
];

let state = null; // of the dashboard, once it has polled
let shown = { hash: null, viewId: null };
let renderCount = 0;
let lookupText = ""; // it may be a private key, so it stays out of the URL until the pool lists it

async function createKeyView(prefix, before) {
  const keys = await findKeys(prefix);
  return keys.length === 1 ? createAccountView(state.status, keys[0], before) : createUnresolvedKeyView(keys);
}

async function createLookupView() {
  const text = lookupText;
  const [isKey, isRoundNumber] = [/^[0-9a-f]{8,64}$/.test(text), /^\d{1,15}$/.test(text)];
  if (!isKey && !isRoundNumber) {
    throw new Error("Enter a round number, or the first 8 to 64 hexadecimal digits of a public key.");
  }
  const keys = isKey ? await findKeys(text) : [];
  if (keys.length > 1 || !(keys.length || isRoundNumber)) return createUnresolvedKeyView(keys);
  if (location.hash === "#lookup" && text === lookupText) {
    location.replace(`#${keys[0] ?? `round/${Number(text)}`}`);
  }
  return null;
}

// On a phone, alerts and the status can fill the screen above the view.
function revealView() {
  const heading = document.querySelector("#detail h2");
  scrollTo(0, 0);
  if (heading === null) return;
  heading.focus({ preventScroll: true });
  if (heading.getBoundingClientRect().top > innerHeight / 2) heading.parentElement.scrollIntoView();
}

export async function renderRoute(dashboardState = state) {
  state = dashboardState;
  if (state === null) return;
  const [{ hash }, renderNumber] = [location, ++renderCount];
  const fragment = hash.slice(1).toLowerCase();
  const route = ROUTES.find(({ pattern }) => pattern.test(fragment));
  let viewId = route?.getVersion ? JSON.stringify([hash, route.getVersion()]) : null;
  if (viewId !== null && viewId === shown.viewId) return;
  let sections;
  try {
    if (route === undefined) throw new Error("No such page.");
    sections = await route.createView(...fragment.match(route.pattern).slice(1));
  } catch (error) {
    if (error instanceof UnreachableError && hash === shown.hash) throw error; // keeps the view
    [viewId, sections] = [null, [createSection("Not shown", createPlaceholder(error.message))]];
  }
  if (sections === null || hash !== location.hash || renderNumber < shown.renderNumber) return;
  setContent("detail", ...sections);
  if (hash !== shown.hash) revealView();
  shown = { hash, viewId, renderNumber };
}

// Renders and reveals the view, even if the fragment has not changed.
export function navigateTo(hash) {
  shown = { hash: null, viewId: null, renderNumber: ++renderCount };
  if (hash === location.hash) renderRoute();
  else location.hash = hash;
}

export function lookUpText(text) {
  lookupText = text.trim().toLowerCase().replace(/[….,]+$/, "");
  navigateTo("#lookup");
}
