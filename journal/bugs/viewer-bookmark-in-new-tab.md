# A new tab did not offer the position

**Finder.** The model tester of the viewer page.

**Symptom.** The position of `/#title=A&viewer=V` was not offered at the address that the page then showed.

**Cause.** Bookmarks are by viewer, and the page removes the viewer from its address.

**Fix.** A tab without a viewer has the bookmarks of the browser's last one. Keeping the viewer in the address would
attribute the plays of a shared link to that viewer.

**Test.** `test_new_tab_at_the_shown_address_offers_the_position` in `test_viewer_navigation.py`.

**Cost.** On a shared browser, a visitor without a reference sees and updates the last viewer's positions.
