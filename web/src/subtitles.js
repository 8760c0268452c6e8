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
  #startSeconds = 0;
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
    menu.onchange = () => this.#loadTrack();
    this.fillMenu(language);
  }

  /** Lists the title's languages, and loads `language`. @param {string | undefined} language */
  fillMenu(language) {
    const languages = this.#title.subtitle_languages;
    menu.replaceChildren(new Option("Subtitles off", ""), ...languages.map(createOption));
    menu.hidden = languages.length === 0;
    menu.selectedIndex = 1 + languages.indexOf(language ?? "");
    this.#loadTrack();
  }

  getLanguage() {
    return menu.value;
  }

  /** Aligns the cues with a playback. @param {StreamReply} stream */
  setStream({ position_s: startSeconds, title_version: version }) {
    this.#startSeconds = startSeconds;
    this.#shiftCues();
    if (version === this.#version) return;
    this.#version = version;
    this.#loadTrack();
  }

  removeTrack() {
    this.#download.abort();
    this.#cues = [];
    video.replaceChildren();
  }

  #shiftCues() {
    for (const { cue, start, end } of this.#cues) {
      cue.startTime = start - this.#startSeconds;
      cue.endTime = end - this.#startSeconds;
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
      this.#shiftCues();
      track.mode = "showing";
    } catch (error) {
      if (signal.aborted) return;
      menu.value = "";
      this.removeTrack();
      this.#handleFailure(error);
    }
  }
}
