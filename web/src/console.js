// The entry point of the operator console.

import { watchCommandPositions } from "./command_positions.js";
import { clearCommandResults, handleCommandClick } from "./console_commands.js";
import { showEvents } from "./console_events.js";
import { showOverview } from "./console_overview.js";
import { fetchAsOperator, runAndShowError, showRequestState } from "./console_requests.js";
import { showResource } from "./console_resource.js";
import { showTitle } from "./console_title.js";
import { discoverControllers } from "./controllers.js";
import { getElement, getFragmentParameters, startRouter, takeSessionParameter } from "./dom.js";
import { saveValue } from "./storage.js";
import { startTitleSearch } from "./title_search.js";

const reloadTitles = startTitleSearch({ view: "title" }, (url, options) =>
  fetchAsOperator(url, options ?? {}),
);

/** The search needs no token, so another request checks it. @param {AbortSignal} signal */
function showTitleSearch(signal) {
  reloadTitles();
  runAndShowError(() => fetchAsOperator("v1/events?limit=1", { signal }), signal);
}

/** By the ID of the view's section. @type {Record<string, (signal: AbortSignal) => void>} */
const VIEWS = {
  overview: showOverview,
  resource: showResource,
  events: showEvents,
  "title-search": showTitleSearch,
  title: showTitle,
};

/** @param {AbortSignal} signal */
function showView(signal) {
  const hasToken = Boolean(takeSessionParameter("token"));
  showRequestState(hasToken, "");
  clearCommandResults();
  if (!hasToken) return;
  const requested = getFragmentParameters().get("view") ?? "";
  const view = Object.hasOwn(VIEWS, requested) ? requested : "overview";
  for (const id of Object.keys(VIEWS)) getElement("section", id).hidden = id !== view;
  VIEWS[view](signal);
}

getElement("form", "sign-in").onsubmit = (event) => {
  event.preventDefault();
  saveValue("sessionStorage", "token", getElement("input", "token").value.trim());
  dispatchEvent(new Event("hashchange"));
};
getElement("div", "views").onclick = handleCommandClick;
discoverControllers();
watchCommandPositions();
startRouter(showView);
