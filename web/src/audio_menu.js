// The menu of a title's audio tracks.

import { getElement } from "./dom.js";
import { formatLanguage } from "./format.js";
import { needsNativeHls } from "./native_hls_session.js";

/** @type {Record<string, string | undefined>} */
const ROLE_SUFFIXES = {
  description: " (audio description)",
  hearing_impaired: " (for the hard of hearing)",
  commentary: " (commentary)",
};

/**
 * Fills and returns the menu. An option's index is that of its track, and its value is its label.
 * @param {Title} title @param {string | undefined} selectedLabel
 */
export function fillAudioMenu(title, selectedLabel) {
  /** @type {AudioTrack[]} */
  const tracks = title.audio_tracks;
  const names = tracks.map(
    ({ language, role = "" }) =>
      (formatLanguage(language) ?? "Audio") + (ROLE_SUFFIXES[role] ?? ""),
  );
  const labels = names.map((name, index) => {
    const number = names.slice(0, index + 1).filter((other) => other === name).length;
    return number > 1 ? `${name} ${number}` : name;
  });
  const menu = getElement("select", "audio");
  menu.replaceChildren(...labels.map((label) => new Option(label)));
  menu.selectedIndex = Math.max(0, labels.indexOf(selectedLabel ?? ""));
  const video = getElement("video", "video");
  menu.hidden = labels.length < 2 || (needsNativeHls(video) && !video.audioTracks);
  return menu;
}
