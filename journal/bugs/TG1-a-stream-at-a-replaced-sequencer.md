# TG1: A stream at a replaced sequencer stayed open, and never moved

Component: API and Rust client
Status: fixed
Tests: `a_stream_ends_once_its_node_has_stopped_answering`

An independent test listened to an account at a sequencer that was then replaced. Keep-alives went on, and no later payment was told.

Readiness was checked only as a call began. Now each event or keep-alive of every stream checks it too, and the stream ends once two that are 10 s apart have found the node not ready. That takes 30 s at most.
Ending at the first was rejected, since a moment's lag would move every listener.

The test was seen to fail without the fix. The first case was rerun on a development build, and passed.
