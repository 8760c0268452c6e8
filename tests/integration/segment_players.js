// Plays a manifest with a library's default settings, as an asynchronous WebDriver script in a page
// whose root is web/node_modules. It leaves `record` and `controls` in the page.
const [library, url, done] = arguments;
const video = document.body.appendChild(document.createElement("video"));
const record = window.record = {stalls: [], errors: [], segments: [], startTimes: []};

function recordSegment(segmentUrl, relay, firstByteTime) {
  const match = segmentUrl.match(/(?:\/|segment=)(?:video-\d+-)?(\d+)\.(?:ts|m4s)/);
  if (match) record.segments.push({index: Number(match[1]), relay, first_byte_time: firstByteTime});
}

const libraries = {
  "hls.js": {
    path: "hls.js/dist/hls.js",
    start() {
      const hls = window.hls = new Hls();
      hls.on(Hls.Events.ERROR, (_, error) => record.errors.push([error.details, error.fatal]));
      hls.on(Hls.Events.FRAG_LOADED, (_, {frag, networkDetails}) => frag.type === "main" && recordSegment(
        frag.url, networkDetails.getResponseHeader("Wavelength-Relay"),
        (performance.timeOrigin + frag.stats.loading.first) / 1000));
      hls.loadSource(url);
      hls.attachMedia(video);
      return {
        selectAudio: language => hls.setAudioOption({lang: language}),
        selectSubtitles: language => hls.setSubtitleOption({lang: language}),
      };
    },
  },
  "dash.js": {
    path: "dashjs/dist/modern/umd/dash.all.min.js",
    start() {
      const player = dashjs.MediaPlayer().create();
      player.on("error", ({error}) => record.errors.push([error.message, false]));
      player.addResponseInterceptor(async response => {
        const {request} = response.request.customData;
        if (response.status === 200) recordSegment(
          request.url, response.headers["wavelength-relay"], request.firstByteDate / 1000);
        return response;
      });
      player.initialize(video, url, false);
      const findTrack = (type, language) =>
        player.getTracksFor(type).find(track => track.lang === language);
      return {
        selectAudio: language => player.setCurrentTrack(findTrack("audio", language)),
        selectSubtitles: language =>
          player.setTextTrack(player.getTracksFor("text").indexOf(findTrack("text", language))),
      };
    },
  },
  shaka: {
    path: "shaka-player/dist/shaka-player.compiled.js",
    start() {
      const player = new shaka.Player();
      const recordError = error => record.errors.push([error.code, error.severity === 2]);
      player.addEventListener("error", event => recordError(event.detail));
      player.getNetworkingEngine().registerResponseFilter((_, response) => recordSegment(
        response.originalUri, response.headers["wavelength-relay"],
        (Date.now() - response.timeMs + (response.originalRequest.timeToFirstByte ?? 0)) / 1000));
      player.attach(video).then(() => player.load(url)).catch(recordError);
      const findTrack = (tracks, language) => tracks.find(track => track.language === language);
      return {
        selectAudio: language => player.selectAudioTrack(findTrack(player.getAudioTracks(), language)),
        selectSubtitles: language => player.selectTextTrack(findTrack(player.getTextTracks(), language)),
      };
    },
  },
};

const script = document.head.appendChild(document.createElement("script"));
script.src = "/" + libraries[library].path;
script.onload = () => {
  // A stall is a `waiting` event that neither the start nor a seek explains.
  let requestTime = performance.now();
  video.onseeking = () => requestTime ??= performance.now();
  video.onwaiting = () => requestTime || video.seeking || record.stalls.push(video.currentTime);
  video.onplaying = () => {
    if (requestTime) record.startTimes.push((performance.now() - requestTime) / 1000);
    requestTime = null;
  };
  video.onerror = () => record.errors.push([video.error.message, true]);
  video.muted = true;
  video.addEventListener("canplay", () => video.play(), {once: true});
  window.controls = libraries[library].start();
  done();
};
