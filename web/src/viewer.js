// The entry point of the viewer page.

import { getTitlePath } from "./api.js";
import { discoverControllers, fetchJson } from "./controllers.js";
import { getElement, getFragmentParameters, startRouter, takeSessionParameter } from "./dom.js";
import { PlayerView } from "./player_view.js";
import { startTitleSearch } from "./title_search.js";
import { explainError } from "./viewer_messages.js";

/** @param {AbortSignal} signal */
async function showView(signal) {
  const identity = {
    region: takeSessionParameter("region") ?? undefined,
    viewer: takeSessionParameter("viewer") ?? undefined,
    token: takeSessionParameter("viewer_token"),
  };
  const titleId = getFragmentParameters().get("title");
  getElement("section", "title-search").hidden = Boolean(titleId);
  getElement("section", "title").hidden = true;
  getElement("p", "error").textContent = "";
  getElement("p", "loading").hidden = !titleId;
  if (!titleId) return;
  try {
    /** @type {Title} */
    const title = await fetchJson(getTitlePath(titleId), { signal });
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

mpegts.LoggingControl.enableVerbose = false;
discoverControllers();
const loadTitles = startTitleSearch();
loadTitles();
startRouter(showView);
