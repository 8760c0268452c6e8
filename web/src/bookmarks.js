// Each viewer's position and tracks in each title, kept in the browser.

import { loadValue, saveValue } from "./storage.js";

/** @typedef {{positionSeconds: number, audio?: string, subtitles?: string}} Bookmark */

const LAST_VIEWER_KEY = "wavelength.last_viewer";

/**
 * The address that the page shows names no viewer, so that it can be shared. A tab without a viewer
 * therefore has the bookmarks of the browser's last one.
 * @param {string} titleId @param {ViewerIdentity} identity
 */
export function getBookmarkKey(titleId, { viewer, token }) {
  // A viewer token is VIEWER.EXPIRY.SIGNATURE.
  const tabViewer = token?.split(".").slice(0, -2).join(".") || viewer;
  if (tabViewer) saveValue("localStorage", LAST_VIEWER_KEY, tabViewer);
  const reference = tabViewer || (loadValue("localStorage", LAST_VIEWER_KEY) ?? "");
  return `wavelength.bookmark.${JSON.stringify([reference, titleId])}`;
}

/** @param {string} key @returns {Bookmark} */
export function loadBookmark(key) {
  return { positionSeconds: 0, ...JSON.parse(loadValue("localStorage", key) ?? "{}") };
}

/** @param {string} key @param {Bookmark} bookmark */
export function saveBookmark(key, bookmark) {
  saveValue("localStorage", key, JSON.stringify(bookmark));
}
