"""`hearthline pool start-job`."""

from hearthline.cli import data_options, job_options
from hearthline.cli.options import JsonOption, PoolArgument
from hearthline.cli.output import escape_text, print_result
from hearthline.cli.pool import format_change


def start_pool_job(
    pool_path: PoolArgument,
    model: job_options.ModelOption,
    revision: job_options.RevisionOption = None,
    data: job_options.DataOption = None,
    fields: data_options.FieldOption = None,
    answer_field: data_options.AnswerFieldOption = None,
    text_unit: data_options.TextUnitOption = None,
    chat_template: data_options.ChatTemplateOption = None,
    held_out_percent: data_options.HeldOutOption = None,
    rank: job_options.RankOption = None,
    alpha: job_options.AlphaOption = None,
    target_modules: job_options.TargetModulesOption = None,
    sequence_length: job_options.SequenceLengthOption = None,
    batch_sequence_count: job_options.BatchSequenceCountOption = None,
    shard_sequence_count: job_options.ShardSequenceCountOption = None,
    training_batch_size: job_options.TrainingBatchSizeOption = None,
    learning_rate: job_options.LearningRateOption = None,
    assignments: job_options.AssignmentsOption = None,
    is_never_added: data_options.NeverAddedOption = False,
    as_json: JsonOption = False,
) -> None:
    """Train another base model, rank or data set, from the next round on.

    Keys, stakes and balances carry over. The data becomes public. The options are those of init.
    Repeating the command completes an interrupted one, and starts no second job.
    """
    from hearthline.pool.directory import PoolDirectory

    pool = PoolDirectory(pool_path)
    job_options.check_data_option(data, pool.config)

    from hearthline.model.corpus.options import CorpusOptions, DataReport
    from hearthline.operations.init import JobRequest, list_job_sources
    from hearthline.operations.start_job import start_job
    from hearthline.pool.config_editing import list_assigned_names

    overrides = data_options.collect_overrides(fields, answer_field, text_unit, held_out_percent)
    options, report = CorpusOptions(**overrides), DataReport()
    request = JobRequest(
        model,
        list_job_sources(data or (), options, report),
        options,
        job_options.collect_model_options(
            rank,
            alpha,
            target_modules,
            sequence_length,
            batch_sequence_count,
            shard_sequence_count,
            training_batch_size,
            learning_rate,
        ),
        revision,
        data_options.read_chat_template(chat_template),
        list_assigned_names(assignments or ()),
    )
    result = start_job(
        pool,
        request,
        assignments or (),
        report,
        data_options.print_progress,
        is_never_added=is_never_added,
    )
    verb = "starts with" if result.is_new else "already has these files and options, since"
    lines = [
        *map(format_change, result.changes),
        f"Job {result.job_number} ({escape_text(result.model)}, rank {result.rank}) {verb} "
        f"round {result.first_round}.",
        f"Held-out data lasts {data_options.describe_forecast(result.forecast)}.",
        result.stop_reason and f"The pool does not train it: {result.stop_reason}.",
        "The pool is paused; run `hearthline pool resume`." * result.is_paused,
    ]
    print_result(result, "\n".join(filter(None, lines)), as_json)
