# Ingest dropped the picture before each change of the picture size

- **Finder:** The model tester of the clients.
- **Symptom:** A screen recording lost a picture that stood for 8 s before its window was resized, with exit status 0. A slide show with one portrait photograph lost it or was refused.
- **Cause:** FFmpeg rebuilds the filter graph at a change of the size or pixel format without flushing it. `yadif` holds one frame, and the filters that repeat slides hold more.
- **Fix:** Ingest lists the keyframes' formats. If they differ, it turns the rebuild off, and a first `scale` converts every picture to the first size and one pixel format. Other sources keep their filter graph.
  A second model tester showed that this stretched pictures without a sample aspect ratio, so `setsar` now supplies it. Where others state non-square pixels, the rebuild stays, with a warning.
- **Still open:** FFmpeg inserts a rotation ahead of that `scale`, and that filter cannot follow a change without the rebuild. So video with a display matrix still loses the picture, and gets a warning.
  A change at a frame that is no keyframe, or of the display matrix alone, is not detected.
- **Test:** `StillPictureTest.KeepsSlidesOfDifferentSizesAndPixelFormats`, `KeepsTheShapeOfPicturesWithoutASampleAspectRatio` and `KeepsColorsAfterAGrayPicture`. `KeepsThePictureBeforeASizeChangeOfRotatedVideo` is an expected failure.
- **Cost:** Each encode first decodes the keyframes, which are all frames of an intra-only codec. In one run at 1080p that took 0.4% of the CPU time of four encodes for H.264, and 6% for ProRes. Pictures after a change are scaled twice, and interlaced ones once before they are deinterlaced.
