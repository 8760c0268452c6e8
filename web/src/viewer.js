// The entry point of the viewer page.

import { getTitlePath } from "./api.js";
import { discoverControllers, fetchJson } from "./controllers.js";
import { getElement, getFragmentParameters, startRouter, takeSessionParameter } from "./dom.js";
import { PlayerView } from "./player_view.js";
import { discoverRelays } from "./relays.js";
import { startTitleSearch } from "./title_search.js";
import { explainError } from "./viewer_messages.js";

let catalogScrollY = 0;

/** Shows the catalog where it was left, or else that a title loads. @param {boolean} isCatalog */
function resetView(isCatalog) {
  const catalog = getElement("section", "title-search");
  if (!catalog.hidden) catalogScrollY = scrollY;
  catalog.hidden = !isCatalog;
  getElement("section", "title").hidden = true;
  getElement("p", "error").textContent = "";
  getElement("p", "loading").hidden = isCatalog;
  if (isCatalog) scrollTo(0, catalogScrollY);
}

/** @param {string} region @param {AbortSignal} signal */
async function isUnknownRegion(region, signal) {
  const reply = await fetchJson("v1/regions", { signal }).catch(() => undefined);
  return reply?.regions.includes(region) === false;
}

/** @param {AbortSignal} signal */
async function showView(signal) {
  const hasOwnRegion = getFragmentParameters().has("region");
  const identity = {
    region: takeSessionParameter("region") ?? undefined,
    viewer: takeSessionParameter("viewer") ?? undefined,
    token: takeSessionParameter("viewer_token"),
  };
  const titleId = getFragmentParameters().get("title");
  resetView(!titleId);
  if (!titleId) return;
  try {
    // The wrong region of an earlier link must not block this one.
    const [title, ignoresRegion] = await Promise.all([
      /** @type {Promise<Title>} */ (fetchJson(getTitlePath(titleId), { signal })),
      !hasOwnRegion && identity.region && isUnknownRegion(identity.region, signal),
    ]);
    signal.throwIfAborted();
    if (ignoresRegion) identity.region = undefined;
    discoverRelays(identity.region, signal);
    getElement("h2", "title-name").textContent = title.name || title.id;
    getElement("p", "title-description").textContent = title.description;
    new PlayerView(title, identity, signal);
    getElement("section", "title").hidden = false;
    getElement("button", "play").focus();
  } catch (error) {
    if (!signal.aborted) getElement("p", "error").textContent = explainError(error);
  }
  if (!signal.aborted) getElement("p", "loading").hidden = true;
}

// The browser would restore the position before the catalog is visible.
history.scrollRestoration = "manual";
mpegts.LoggingControl.enableVerbose = false;
discoverControllers();
const loadTitles = startTitleSearch();
loadTitles();
startRouter(showView);
