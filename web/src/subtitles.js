// The subtitle menu and track of the viewer page.

import { getTitlePath } from "./api.js";
import { createElement } from "./dom.js";

/** @param {string} language A language tag, followed by a number if the title repeats it. */
function formatLanguage(language) {
  const [tag, ...suffixes] = language.split("-");
  const names = new Intl.DisplayNames("en", { type: "language" });
  return [tag === "und" ? "Subtitles on" : names.of(tag), ...suffixes].join(" ");
}

export class SubtitleMenu {
  #startSeconds = 0;
  /** With their times on the title's timeline.
   * @type {{cue: TextTrackCue, start: number, end: number}[]} */
  #cues = [];

  /** @param {HTMLSelectElement} menu @param {HTMLVideoElement} video @param {Title} title */
  constructor(menu, video, title) {
    const options = title.subtitle_languages.map((tag) => new Option(formatLanguage(tag), tag));
    menu.replaceChildren(new Option("Subtitles off", ""), ...options);
    menu.hidden = options.length === 0;
    video.replaceChildren();
    menu.onchange = () => {
      video.replaceChildren();
      if (!menu.value) return;
      this.#addTrack(video, `${getTitlePath(title.id)}/subtitles/${menu.value}.vtt`);
    };
  }

  /** @param {number} seconds The position in the title at which the video's time is 0. */
  setStartPosition(seconds) {
    this.#startSeconds = seconds;
    for (const { cue, start, end } of this.#cues) {
      cue.startTime = start - seconds;
      cue.endTime = end - seconds;
    }
  }

  /** @param {HTMLVideoElement} video @param {string} src */
  #addTrack(video, src) {
    const element = video.appendChild(createElement("track", { src }));
    const { track } = element;
    track.mode = "hidden";
    element.onload = () => {
      const cues = [...(track.cues ?? [])];
      this.#cues = cues.map((cue) => ({ cue, start: cue.startTime, end: cue.endTime }));
      this.setStartPosition(this.#startSeconds);
      track.mode = "showing";
    };
  }
}
