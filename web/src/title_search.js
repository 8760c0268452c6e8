// The searchable title list of both pages.

import { buildUrl, getErrorMessage } from "./api.js";
import { fetchJson } from "./controllers.js";
import { createElement, createLink, getElement } from "./dom.js";
import { formatCount, formatDuration } from "./format.js";

const PAGE_SIZE = 48;

/** @param {TitleSummary} title @param {Record<string, string>} linkParameters */
function createTitleCard(title, linkParameters) {
  const kind = title.synthetic ? " · test title without a picture" : "";
  const duration =
    title.loaded === false ? "Temporarily unavailable" : formatDuration(title.duration_s);
  return createLink(
    { ...linkParameters, title: title.id },
    createElement("strong", {}, title.name || title.id),
    createElement("small", {}, duration + kind),
    createElement("p", {}, title.description),
  );
}

/**
 * Returns the function that loads the list's first page.
 * @param {Record<string, string>} linkParameters Added to the link of each title.
 * @param {typeof fetchJson} fetchPage With the operator token, the list ignores titles' rights.
 */
export function startTitleSearch(linkParameters = {}, fetchPage = fetchJson) {
  const label = "Search titles";
  const input = createElement("input", { type: "search", placeholder: label, ariaLabel: label });
  const summary = createElement("small", { role: "status" });
  const list = createElement("div", { className: "title-list" });
  const moreButton = createElement("button", { hidden: true });
  const controls = createElement("div", { className: "controls" }, input, summary);
  getElement("section", "title-search").append(controls, list, moreButton);

  let request = new AbortController();
  async function loadPage(offset = 0) {
    request.abort();
    const { signal } = (request = new AbortController());
    summary.textContent = "Searching…";
    if (offset === 0) moreButton.hidden = true;
    try {
      const url = buildUrl("v1/titles", { q: input.value.trim(), offset, limit: PAGE_SIZE });
      /** @type {TitlePage} */
      const page = await fetchPage(url, { signal });
      if (offset === 0) list.replaceChildren();
      const cards = page.titles.map((title) => createTitleCard(title, linkParameters));
      list.append(...cards);
      if (document.activeElement === moreButton) cards.at(0)?.focus({ preventScroll: true });
      summary.textContent = formatCount(page.total_count, "title");
      moreButton.textContent = "Show more";
      moreButton.hidden = page.next_offset === undefined;
    } catch (error) {
      if (signal.aborted) return;
      if (offset === 0) list.replaceChildren();
      summary.textContent = `The search failed: ${getErrorMessage(error)}`;
      moreButton.textContent = "Try again";
      moreButton.hidden = false;
    }
  }
  input.oninput = () => loadPage();
  moreButton.onclick = () => loadPage(list.childElementCount);
  return () => loadPage();
}
