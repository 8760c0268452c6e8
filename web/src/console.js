// The entry point of the operator console.

import { showEvents } from "./console_events.js";
import { showOverview } from "./console_overview.js";
import { showResource } from "./console_resource.js";
import { showTitle } from "./console_title.js";
import { getElement, getFragmentParameters, startRouter, takeSessionParameter } from "./dom.js";
import { startTitleSearch } from "./title_search.js";

/** By the ID of the view's section. @type {Record<string, (signal: AbortSignal) => void>} */
const VIEWS = {
  overview: showOverview,
  resource: showResource,
  events: showEvents,
  "title-search": () => {},
  title: showTitle,
};

/** @param {AbortSignal} signal */
function showView(signal) {
  takeSessionParameter("token");
  const requested = getFragmentParameters().get("view") ?? "";
  const view = Object.hasOwn(VIEWS, requested) ? requested : "overview";
  for (const id of Object.keys(VIEWS)) getElement("section", id).hidden = id !== view;
  VIEWS[view](signal);
}

getElement("form", "sign-in").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", getElement("input", "token").value.trim());
  dispatchEvent(new Event("hashchange"));
};
startTitleSearch({ view: "title" });
startRouter(showView);
