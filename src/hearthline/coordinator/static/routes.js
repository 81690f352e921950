// Maps the URL's fragment to a view: #round/N/AFTER, #rounds/BEFORE, #balances/AFTER, #KEY/BEFORE.

import { checkPublicKey, createAccountView, createBalancesView } from "./accounts.js";
import { createPlaceholder, createSection, setContent } from "./elements.js";
import { createRoundListView, createRoundView } from "./rounds.js";

const current = { ledgerId: null, status: null, viewId: null };

function createView([name, ...parameters]) {
  if (name === "") return [];
  if (!parameters.every((text) => /^[0-9a-f]+$/.test(text))) throw new Error("No such page.");
  if (name === "round") return createRoundView(...parameters);
  if (name === "rounds") return createRoundListView(current.status, ...parameters);
  if (name === "balances") return createBalancesView(...parameters);
  return createAccountView(name, ...parameters);
}

function showError(error) {
  setContent("detail", createSection("Not shown", createPlaceholder(error.message)));
}

// Renders the view again only if the fragment or `ledgerId` has changed, or if it had failed.
export async function renderRoute(ledgerId = current.ledgerId, status = current.status) {
  const viewId = `${ledgerId} ${location.hash}`;
  if (viewId === current.viewId || status === null) return;
  const isNavigation = ledgerId === current.ledgerId && current.viewId !== null;
  Object.assign(current, { ledgerId, status, viewId });
  document.getElementById("overview").hidden = location.hash !== "";
  try {
    const sections = await createView(location.hash.slice(1).toLowerCase().split("/"));
    if (viewId === current.viewId) setContent("detail", ...sections);
  } catch (error) {
    if (viewId !== current.viewId) return;
    current.viewId = null;
    showError(error);
  }
  if (isNavigation) scrollTo(0, 0);
}

export async function lookUpText(text) {
  const value = text.trim().toLowerCase();
  try {
    const isRoundNumber = /^\d{1,15}$/.test(value);
    if (!isRoundNumber) await checkPublicKey(value);
    location.hash = isRoundNumber ? `round/${Number(value)}` : value;
    current.viewId = null;
    await renderRoute();
  } catch (error) {
    location.hash = "";
    await renderRoute();
    showError(error);
  }
}
