// Plays a manifest with a library's default settings, and keeps a record for browser_player.py.
// Times are Unix times in seconds.
const readTime = () => (performance.timeOrigin + performance.now()) / 1000;
const video = document.querySelector('video');
const record = {waits: [], responses: [], errors: [], position_request_count: 0};

// A wait lasts from a play, a seek or a `waiting` event until the next `playing` event.
let wait = null;
function beginWait(kind) {
  if (wait && kind === 'stall') return;
  wait = {kind, start_time: readTime(), end_time: null};
  record.waits.push(wait);
}
function endWait() {
  if (wait) wait.end_time = readTime();
  wait = null;
}
video.onwaiting = () => beginWait('stall');
video.onplaying = endWait;

// Only a request that a relay redirects is for a media segment.
function recordResponse(url, relay) {
  record.position_request_count += url.includes('/position/');
  if (relay && url.includes('segment=')) record.responses.push({time: readTime(), relay});
}
const openRequest = XMLHttpRequest.prototype.open;
XMLHttpRequest.prototype.open = function(...parameters) {
  this.addEventListener('readystatechange', () => {
    if (this.readyState !== XMLHttpRequest.HEADERS_RECEIVED) return;
    recordResponse(this.responseURL, this.getResponseHeader('Wavelength-Relay'));
  });
  openRequest.apply(this, parameters);
};
const fetchResponse = window.fetch;
window.fetch = async (...parameters) => {
  const response = await fetchResponse(...parameters);
  recordResponse(response.url, response.headers.get('Wavelength-Relay'));
  return response;
};

const loaders = {
  'hls.js': (url, sendsCmcd) => {
    const player = new Hls(sendsCmcd ? {cmcd: {}} : {});
    player.on(Hls.Events.ERROR, (_, error) => error.fatal && record.errors.push(error.details));
    player.loadSource(url);
    player.attachMedia(video);
  },
  'shaka': async (url, sendsCmcd) => {
    const player = new shaka.Player();
    const recordError = (error) => error.severity === 2 && record.errors.push(error.code);
    player.addEventListener('error', (event) => recordError(event.detail));
    if (sendsCmcd) player.configure({cmcd: {enabled: true, useHeaders: true}});
    await player.attach(video);
    await player.load(url).catch(recordError);
  },
  'dash.js': (url) => dashjs.MediaPlayer().create().initialize(video, url, true),
  'native': (url) => {
    video.onerror = () => record.errors.push(video.error.message);
    video.src = url;
  },
};

function playManifest(player, url, sendsCmcd) {
  beginWait('startup');
  loaders[player](url, sendsCmcd);
}

function seekBy(distance) {
  beginWait('seek');
  video.currentTime += distance;
}
