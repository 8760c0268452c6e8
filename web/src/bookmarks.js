// Each viewer's position and tracks in each title, kept in the browser.

import { loadValue, saveValue } from "./storage.js";

/** @typedef {{positionSeconds: number, audio?: string, subtitles?: string}} Bookmark */

/** @param {string} titleId @param {ViewerIdentity} identity */
export function getBookmarkKey(titleId, { viewer, token }) {
  // A viewer token is VIEWER.EXPIRY.SIGNATURE.
  const reference = token?.split(".").slice(0, -2).join(".") || viewer || "";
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
