# Measuring capacity with the media itself

`measure_with_media` is off. [The manual](../docs/capacity.md#measuring-with-media) has its model. It finds drops of nodes' links and of
declared and implicit links in simulation. It infers no link, and has not run at the full size.
