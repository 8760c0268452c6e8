// Each viewer's position and tracks in each title, kept in the browser.

/** @typedef {{positionSeconds: number, audio?: string, subtitles?: string}} Bookmark */

/** @param {string} titleId @param {ViewerIdentity} identity */
export function getBookmarkKey(titleId, { viewer }) {
  return `wavelength.bookmark.${JSON.stringify([viewer ?? "", titleId])}`;
}

/** @param {string} key @returns {Bookmark} */
export function loadBookmark(key) {
  return { positionSeconds: 0, ...JSON.parse(localStorage.getItem(key) ?? "{}") };
}

/** @param {string} key @param {Bookmark} bookmark */
export function saveBookmark(key, bookmark) {
  try {
    localStorage.setItem(key, JSON.stringify(bookmark));
  } catch {
    // The storage is full. The title plays without a bookmark.
  }
}
