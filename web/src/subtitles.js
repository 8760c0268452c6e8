// The subtitle menu and track of the viewer page.

import { buildUrl, getTitlePath } from "./api.js";
import { fetchText } from "./controllers.js";
import { createElement, getElement } from "./dom.js";
import { formatLanguage } from "./format.js";

const menu = getElement("select", "subtitles");
const video = getElement("video", "video");

/** @param {string} language */
function createOption(language) {
  const label = formatLanguage(language) ?? language.replace(/^und-?/, "Subtitles on ");
  return new Option(label, language);
}

/** Resolves when the browser has parsed `text`. @param {string} text */
async function addTrack(text) {
  const src = URL.createObjectURL(new Blob([text], { type: "text/vtt" }));
  const element = video.appendChild(createElement("track", { src }));
  element.track.mode = "hidden";
  await new Promise((resolve, reject) => {
    element.onload = resolve;
    element.onerror = () => reject(new Error("the file is not WebVTT"));
  }).finally(() => URL.revokeObjectURL(src));
  return element.track;
}

export class SubtitleMenu {
  #title;
  #token;
  #handleFailure;
  #version;
  /** The viewer's choice, which outlasts a failed download. */
  #language = "";
  /** The position at the video's time 0, while it has a picture. @type {number | undefined} */
  #startSeconds;
  /** @type {TextTrack | undefined} */
  #track;
  /** With their times on the title's timeline.
   * @type {{cue: TextTrackCue, start: number, end: number}[]} */
  #cues = [];
  #download = new AbortController();

  /**
   * @param {Title} title @param {string | null} token @param {string | undefined} language
   * @param {(error: unknown) => void} handleFailure Called after the subtitles were turned off.
   */
  constructor(title, token, language, handleFailure) {
    this.#title = title;
    this.#token = token;
    this.#handleFailure = handleFailure;
    this.#version = title.version;
    menu.onchange = () => {
      this.#language = menu.value;
      this.#loadTrack();
    };
    this.fillMenu(language);
  }

  /** Lists the title's languages, and loads `language`. @param {string | undefined} language */
  fillMenu(language) {
    const languages = this.#title.subtitle_languages;
    menu.replaceChildren(new Option("Subtitles off", ""), ...languages.map(createOption));
    menu.hidden = languages.length === 0;
    menu.selectedIndex = 1 + languages.indexOf(language ?? "");
    this.#language = menu.value;
    this.#loadTrack();
  }

  getLanguage() {
    return this.#language;
  }

  /**
   * Aligns the cues with a playback. Must be called with undefined before the video is emptied,
   * because Chromium otherwise draws the active cues until the page is closed.
   * @param {number | undefined} seconds
   */
  setStartSeconds(seconds) {
    this.#startSeconds = seconds;
    this.#scheduleCues();
  }

  /** @param {string} version Of the title that is played. */
  setVersion(version) {
    if (version === this.#version) return;
    this.#version = version;
    this.#loadTrack();
  }

  removeTrack() {
    this.#download.abort();
    this.#cues = [];
    this.#scheduleCues();
    this.#track = undefined;
    video.replaceChildren();
  }

  /** Cues change only outside the track, whose index of their times would otherwise be stale. */
  #scheduleCues() {
    const track = this.#track;
    if (!track) return;
    for (const cue of [...(track.cues ?? [])]) track.removeCue(cue);
    if (this.#startSeconds === undefined) return;
    for (const { cue, start, end } of this.#cues) {
      if (end <= this.#startSeconds) continue;
      cue.startTime = Math.max(0, start - this.#startSeconds);
      cue.endTime = end - this.#startSeconds;
      track.addCue(cue);
    }
  }

  async #loadTrack() {
    this.removeTrack();
    if (!menu.value) return;
    const { signal } = (this.#download = new AbortController());
    const path = `${getTitlePath(this.#title.id)}/subtitles/${menu.value}.vtt`;
    try {
      const url = buildUrl(path, { version: this.#version });
      const track = await addTrack(await fetchText(url, { token: this.#token, signal }));
      signal.throwIfAborted();
      const cues = [...(track.cues ?? [])];
      this.#cues = cues.map((cue) => ({ cue, start: cue.startTime, end: cue.endTime }));
      this.#track = track;
      this.#scheduleCues();
      track.mode = "showing";
    } catch (error) {
      if (signal.aborted) return;
      menu.value = "";
      this.removeTrack();
      this.#handleFailure(error);
    }
  }
}
