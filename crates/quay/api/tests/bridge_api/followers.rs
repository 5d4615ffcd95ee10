//! The followers that keep up share one copy of each new block.

use axum::body::{Body, Bytes};
use futures::StreamExt;
use quay_client::wire::{self, Call, Follow, FollowLight};
use quay_state::{QuayHeight, codec};
use replica::Form;
use tower::ServiceExt;

use crate::served::Served;

/// The first piece of the answer, which must hold every block above `after`.
async fn first_portion(served: &Served, after: QuayHeight, form: Form) -> Bytes {
    let path = if form == Form::Light { FollowLight::PATH } else { Follow::PATH };
    let call = axum::http::Request::post(path).body(Body::from(codec::encode(&Follow { after })));
    let answer = served.router.clone().oneshot(call.unwrap()).await.unwrap();
    let portion = answer.into_body().into_data_stream().next().await.unwrap().unwrap();
    let (runs, _) = served.replica.encoded_runs_after(after, usize::MAX, form).unwrap();
    assert_eq!(portion, wire::frames_of_encoded(runs));
    portion
}

#[tokio::test]
async fn a_new_block_is_framed_once_in_each_form_and_a_late_follower_gets_the_later_ones_too() {
    let mut served = Served::new();
    served.catch_up().await;
    let after = QuayHeight(served.replica.head().height().0 - 1);
    for form in [Form::Whole, Form::Light] {
        let first = first_portion(&served, after, form).await;
        assert_eq!(first_portion(&served, after, form).await.as_ptr(), first.as_ptr());
    }

    served.world.deposit([testkit::world::coins(2)]);
    served.catch_up().await;
    assert!(served.replica.head().height() > after.next());
    for form in [Form::Whole, Form::Light] {
        first_portion(&served, after, form).await;
    }
}
