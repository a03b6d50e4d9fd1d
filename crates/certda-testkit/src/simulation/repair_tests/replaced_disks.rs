//! Every disk is replaced in turn beside each dishonest app. `n = 4`.

use super::*;
use clap::ValueEnum;

#[tokio::test(start_paused = true)]
async fn every_certified_blob_survives_the_replacement_of_all_disks_beside_each_attack() {
    for &behavior in AppBehavior::value_variants() {
        println!("{behavior:?}");
        let parameters = Parameters {
            vote_window: Duration::from_secs(5),
            ..PARAMETERS
        };
        let world = start_network_with_parameters(4, &[], parameters).await;
        post_blobs(&world, 3, None).await;
        let process = Process::start(&world, world.add_host());
        let quota = certda_core::Quota {
            requests_per_second: 10,
            ..Default::default()
        };
        let (key, grant) = world.admit_app_with_quota("dishonest", quota);
        let client = world.create_client(&process, None);
        let app = DishonestApp::new(client, key, grant, &History::new(process.clone()));
        let create_attack = |behavior| Attack {
            behavior,
            blob_size: 1000,
            duration: Duration::from_secs(3600),
        };
        if behavior == AppBehavior::RivalHeader {
            (app.run_attack(create_attack(AppBehavior::HiddenState))
                .await)
                .unwrap();
        }
        let attack = async move { drop(app.run_attack(create_attack(behavior)).await.unwrap()) };
        match behavior.is_continuous() {
            true => process.spawn(attack),
            false => attack.await,
        }
        for index in world.scenario.list_honest() {
            replace_disk(&world, index).await;
        }
        process.kill();
        wait_for_success(60, async || check_convergence(&world).await).await;
        finish_test(&world);
    }
}
