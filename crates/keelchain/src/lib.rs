//! Keelchain: a simulated base ledger with Bitcoin's formats, a limited script and a real fee
//! market. It knows nothing of the bridge.

pub mod script;
