// The browser's storage. It can be blocked or full, and values then last only as long as the page.

/** @typedef {"localStorage" | "sessionStorage"} StorageName */

/** @type {Map<string, string>} */
const unsavedValues = new Map();

/** @param {StorageName} storageName @param {string} key */
export function loadValue(storageName, key) {
  try {
    return unsavedValues.get(key) ?? window[storageName].getItem(key);
  } catch {
    return null;
  }
}

/** @param {StorageName} storageName @param {string} key @param {string} value */
export function saveValue(storageName, key, value) {
  try {
    window[storageName].setItem(key, value);
    unsavedValues.delete(key);
  } catch {
    unsavedValues.set(key, value);
  }
}
